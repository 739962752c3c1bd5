"""LM-1, LM-2: "When a queue drops a limit, its deliveries in flight count until they end".

A task starts, and its queue then gets a limit of 1, which counts the task. After the queue drops
the limit, the limit's other queue starts a task beside it. --control names the limit first.
"""

import sys

from harness import (
    Deployment,
    call_api,
    check_promise,
    dequeue_messages,
    enqueue_messages,
    require,
    wait_until,
)


def set_limits(queue: str, *names: str) -> None:
    call_api(0, "POST", f"/v1/queues/{queue}/settings", settings={"limits": {"names": names}})


def count_in_flight() -> int:
    return int(call_api(0, "GET", "/v1/limits")["limits"][0].get("in_flight_count", 0))


with Deployment(servers=[0], layout="packed" if "--packed" in sys.argv else "objects"):
    call_api(0, "PUT", "/v1/limits", limit="warehouse", max_concurrent=1)
    set_limits("reports", "warehouse")
    if "--control" in sys.argv:
        set_limits("loads", "warehouse")
    enqueue_messages(0, "loads", [b""], key="load")
    running = dequeue_messages(0, "loads", wait_ms=20_000, visibility_ms=3_600_000)
    require(running, "The task of loads was not delivered")
    set_limits("loads", "warehouse")
    require(wait_until(lambda: count_in_flight() == 1, 10), "The limit does not count the task")
    enqueue_messages(0, "reports", [b""])
    require(not dequeue_messages(0, "reports", wait_ms=2000), "The limit is exceeded at once")
    set_limits("loads")
    check_promise(
        not dequeue_messages(0, "reports", wait_ms=5000),
        "expected no delivery while the counted task runs, but reports got one",
    )
