"""Two damaged bytes in a shard's root must leave other keys usable. --control damages one."""

import json
import sys

from harness import Deployment, call_api, check_promise, send

with Deployment(servers=[0], layout="packed") as deployment:
    call_api(0, "POST", "/v1/leases/acquire", key="job", ttl_ms=1000)
    deployment.stop_servers()
    listing = deployment.control_store(
        "list_objects", {"prefix": "wayline/local/", "start_after": "", "max_count": 1000}
    ).decode()
    name = next(name for name in listing.split('"') if "/shard/" in name)
    for offset in [16] if "--control" in sys.argv else [16, 17]:
        deployment.control_store("corrupt_object", {"name": name, "offset": offset})
    deployment.start_servers([0])
    replies = [
        send(0, "POST", "/v1/leases/acquire", json.dumps({"key": f"new-{index}"}).encode())
        for index in range(300)
    ]
failures = [body for status, _, body in replies if status != 200]
check_promise(
    not failures, f"expected 300 new keys to be acquired; {len(failures)} failed: {failures[:1]}"
)
print("300 new keys were acquired")
