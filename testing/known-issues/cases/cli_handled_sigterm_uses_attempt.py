"""Stopping a service must use no attempt, even if the command handles SIGTERM and exits with 1.

With --control it exits with 143.
"""

import sys

from harness import Deployment, call_api, check_promise, enqueue_messages, require

EXIT_STATUS = 143 if "--control" in sys.argv else 1
COMMAND = f"trap 'exit {EXIT_STATUS}' TERM; kill $PPID; sleep 1; kill $$"

with Deployment(servers=[0], heap_mib=384) as deployment:
    call_api(0, "PUT", "/v1/queues/jobs", settings={"max_attempts": 1})
    enqueue_messages(0, "jobs", [b""])
    status, output = deployment.run_command("work", "jobs", "--", "sh", "-c", COMMAND)
    require(status == 143, f"`work` exited with {status}: {output}")
    dead_count = int(call_api(0, "GET", "/v1/queues/jobs")["dead_count"])
check_promise(dead_count == 0, f"expected no dead letter, got {dead_count}")
print("the attempt was refunded")
