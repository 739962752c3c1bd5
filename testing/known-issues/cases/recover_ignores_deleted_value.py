"""After `recover`, a value whose chunks are gone must read as DATA_CORRUPTED.

One root of a single endpoint goes back behind a replaced value. --control keeps that value's chunks.
"""

import json
import os
import sys
import urllib.request

from harness import (
    STORE_PORT,
    STORE_URL,
    Deployment,
    call_api,
    check_promise,
    put_state,
    require,
    send,
)

ENDPOINT = f"http://127.0.0.1:{STORE_PORT}"


def request_object(method: str, name: str, body: bytes | None = None) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(f"{ENDPOINT}/{name}", body, method=method)) as reply:
        return bytes(reply.read())


def list_names(infix: str) -> list[str]:
    page = Deployment.control_store(
        "list_objects", {"prefix": "wayline/local/", "start_after": "", "max_count": 1000}
    )
    return [item["name"] for item in json.loads(page)["objects"] if infix in item["name"]]


with Deployment(servers=[0], layout="objects") as deployment:
    token = call_api(0, "POST", "/v1/leases/acquire", key="job", ttl_ms=30_000)["token"]
    require(put_state(0, "job", token, os.urandom(300_000))[0] == 200, "the first write failed")
    old_roots = {name: request_object("GET", name) for name in list_names("/key/")}
    old_chunk_names = list_names("/data/key")
    require(put_state(0, "job", token, os.urandom(300_000))[0] == 200, "the second write failed")
    deployment.stop_servers()
    # As the server's cleanup does after a delay.
    for name in [] if "--control" in sys.argv else old_chunk_names:
        request_object("DELETE", name)
    for name, root in old_roots.items():
        request_object("PUT", name, root)
    status, last_line = deployment.run_command(
        "recover", "--workers-stopped", "--store", STORE_URL, "--store-endpoint", ENDPOINT
    )
    require(status == 0, f"recover failed: {last_line}")
    deployment.start_servers([0])
    status, _, body = send(0, "GET", "/v1/state?key=job")
check_promise(
    status == 200 or b"DATA_CORRUPTED" in body,
    f"expected the value or DATA_CORRUPTED; got status {status}: {body[:200]!r}",
)
print(f"the read ended with status {status}")
