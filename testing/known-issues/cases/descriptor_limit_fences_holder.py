"""Holders that renew on new connections must keep their leases while polls exceed `ulimit -n`.

--control sends the same polls to a server that has enough file descriptors.
"""

import asyncio
import contextlib
import json
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    BASE_PORT,
    STORE_URL,
    Deployment,
    call_api,
    is_server_ready,
    require,
    send,
    wait_until,
)

POLLER_COUNT, HOLDER_COUNT = 2000, 10
SUFFICIENT_LIMIT = 4096
SERVER_LIMIT = SUFFICIENT_LIMIT if "--control" in sys.argv else 512
TTL_SECONDS, LOAD_SECONDS = 5, 12
POLL = (
    b"POST /v1/queues/empty/dequeue HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n"
    b'Content-Length: 16\r\n\r\n{"wait_ms":5000}'
)


async def repeat_poll() -> None:
    while True:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection("127.0.0.1", BASE_PORT)
            with contextlib.closing(writer):
                writer.write(POLL)
                await reader.read()
        await asyncio.sleep(1)


async def run_pollers() -> None:
    pollers = [asyncio.create_task(repeat_poll()) for _ in range(POLLER_COUNT)]
    await asyncio.wait(pollers, timeout=LOAD_SECONDS)


def hold_lease(key: str, token: int) -> bool:
    """Renews at a third of the TTL until the load has ended. Returns whether it was fenced."""
    body = json.dumps({"key": key, "token": token}).encode()
    end_time = time.monotonic() + LOAD_SECONDS
    while True:
        send_time = time.monotonic()
        status, _, reply = send(0, "POST", "/v1/leases/renew", body)
        if b"FENCED" in reply or (status == 200 and send_time > end_time):
            return status != 200
        require(send_time < end_time + 30, f"Renewals of {key} still return {status}: {reply!r}")
        interval = TTL_SECONDS / 3 if status == 200 else 0.3
        time.sleep(max(0, send_time + interval - time.monotonic()))


hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (SUFFICIENT_LIMIT, hard_limit))
with Deployment(servers=[]) as deployment:
    script = f'ulimit -n {SERVER_LIMIT} && exec ./wayline server "$@"'
    flags = ["--listen", f"127.0.0.1:{BASE_PORT}", "--store", STORE_URL]
    deployment.start_process(
        ["bash", "-c", script, "bash", *flags, "--store-endpoint", deployment.store_endpoint],
        "server.log",
        WAYLINE_JAVA_OPTS="-Xms128m -Xmx384m -XX:ActiveProcessorCount=2",
    )
    require(wait_until(lambda: is_server_ready(0), 120), "The server is not ready")
    with ThreadPoolExecutor(HOLDER_COUNT) as executor:
        holders = []
        for key in (f"job-{index}" for index in range(HOLDER_COUNT)):
            lease = call_api(0, "POST", "/v1/leases/acquire", key=key, ttl_ms=1000 * TTL_SECONDS)
            holders.append(executor.submit(hold_lease, key, lease["token"]))
        asyncio.run(run_pollers())
        fenced_count = sum(holder.result() for holder in holders)
    call_api(0, "POST", "/v1/leases/acquire", key="after-load")
    error_count = sum("Too many open files" in line for line in deployment.read_lines("server.log"))
require(error_count or not fenced_count, f"{fenced_count} were fenced with descriptors to spare")
require(
    not fenced_count,
    f"expected no fenced holder, got {fenced_count} of {HOLDER_COUNT} "
    f"after {error_count} failed accepts",
)
print(f"{HOLDER_COUNT} holders kept their leases")
