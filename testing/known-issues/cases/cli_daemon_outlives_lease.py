"""No process of a command may outlive its lease. With --control it stays in the session."""

import os
import signal
import sys

from harness import Deployment, check_promise, require, wait_until

PREFIX = "" if "--control" in sys.argv else "setsid"
COMMAND = f"""
cd "$OUTPUT_DIRECTORY"
{PREFIX} sh -c 'echo $$ >id; until test -e released; do sleep 0.1; done; echo >ran; exec sleep 60' &
until test -s id; do sleep 0.1; done
"""

with Deployment(servers=[0], heap_mib=384) as deployment:
    status, output = deployment.run_command("lease", "run", "job", "--", "sh", "-c", COMMAND)
    require(status == 0, f"`lease run` exited with {status}: {output}")
    (deployment.directory / "released").touch()
    has_run = wait_until(lambda: deployment.read_lines("ran"), 5)
    if has_run:
        os.kill(int(deployment.read_last_line("id")), signal.SIGKILL)
check_promise(not has_run, "expected no process to run after the release; the daemon did")
print("no process outlived the lease")
