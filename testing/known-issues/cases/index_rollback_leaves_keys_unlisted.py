"""After `recover` on one endpoint, a listing must have every key or report `incomplete`.

One index root alone goes back to an earlier version. --control omits that rollback.
"""

import sys
import urllib.request

from harness import (
    STORE_URL,
    Deployment,
    call_api,
    check_promise,
    opener,
    put_state,
    require,
    send,
)

KEYS = [f"key-{index}" for index in range(120)]
EARLIER_KEY_COUNT = 20


def write_checkpoints(keys: list[str]) -> None:
    for key in keys:
        token = call_api(0, "POST", "/v1/leases/acquire", key=key, ttl_ms=60_000)["token"]
        status, reply = put_state(0, key, token, b"checkpoint")
        require(status == 200, f"The write of {key} returned {status}: {reply}")


with Deployment(servers=[0]) as deployment:
    write_checkpoints(KEYS[:EARLIER_KEY_COUNT])
    listing = deployment.control_store(
        "list_objects", {"prefix": "wayline/local/", "start_after": "", "max_count": 1000}
    ).decode()
    name = next(name for name in listing.split('"') if "/index/" in name)
    url = f"{deployment.store_endpoint}/{name}"
    with opener.open(url, timeout=40) as response:
        earlier_version = response.read()
    write_checkpoints(KEYS[EARLIER_KEY_COUNT:])
    deployment.stop_servers()
    if "--control" not in sys.argv:
        opener.open(urllib.request.Request(url, earlier_version, method="PUT"), timeout=40).close()
    store_flags = ["--store", STORE_URL, "--store-endpoint", deployment.store_endpoint]
    status, last_line = deployment.run_command("recover", "--workers-stopped", *store_flags)
    require(status == 0, f"`wayline recover` exited with {status}: {last_line}")
    deployment.start_servers([0])
    page = call_api(0, "GET", "/v1/keys", page_size=1000)
    require(not page["next_page_token"], "The listing has a second page")
    unlisted_keys = set(KEYS) - {entry["key"] for entry in page["keys"]}
    for key in unlisted_keys:
        state = send(0, "GET", f"/v1/state?key={key}")[2]
        require(state == b"checkpoint", f"The state of {key} is {state!r}")
check_promise(
    page["incomplete"] or not unlisted_keys,
    f"expected {len(KEYS)} listed keys; {len(unlisted_keys)} with readable checkpoints are omitted",
)
print(f"The listing has all {len(KEYS)} keys or reports `incomplete`")
