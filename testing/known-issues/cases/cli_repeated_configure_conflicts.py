"""The repeat of an applied `queue configure` must return its first result.

Another call changes that setting and a second one in between. --control changes only the first.
"""

import sys

from harness import Deployment, call_api, check_promise, require

COMMAND = ("queue", "configure", "jobs", "--max-attempts", "5", "--request-id", "once")
OTHER_SETTINGS = {} if "--control" in sys.argv else {"max_messages_per_item": 3}

with Deployment(servers=[0], heap_mib=384) as deployment:
    status, output = deployment.run_command(*COMMAND)
    require(status == 0, f"`queue configure` exited with {status}: {output}")
    call_api(0, "PUT", "/v1/queues/jobs", settings={"max_attempts": 7, **OTHER_SETTINGS})
    status, output = deployment.run_command(*COMMAND)
check_promise(status == 0, f"expected the repeat to exit with 0, got {status}: {output}")
print("the repeat succeeded")
