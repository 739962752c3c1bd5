"""A command must not run beside the next holder, whatever happens to the CLI and its watchdog.

Both are frozen until the key has a new holder. The command then creates a process group, which
they cannot see, as within 0.2 s of any kill. Then both are killed. --control only kills them.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

from harness import Deployment, call_api, check_promise, require, wait_until

COMMAND = """
cd "$OUTPUT_DIRECTORY"; echo >started
until test -e acquired; do sleep 0.1; done
timeout 20 sh -c 'echo >grouped; until test -e killed; do sleep 0.1; done; echo >survived'
"""


def find_watchdog(cli_id: int) -> int:
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_child = f"PPid:\t{cli_id}\n" in (path / "status").read_text()
            if is_child and b"\0watchdog\0" in (path / "cmdline").read_bytes():
                return int(path.name)
    sys.exit("The CLI has no watchdog")


with Deployment(servers=[0], heap_mib=384) as deployment:
    cli = deployment.start_process(
        ["./wayline", "lease", "run", "job", "--ttl", "5s", "--", "sh", "-c", COMMAND]
    )
    require(wait_until(lambda: deployment.read_lines("started"), 120), "No command started")
    guard_ids = (find_watchdog(cli.pid), cli.pid)
    try:
        for guard_id in guard_ids:
            os.kill(guard_id, signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
        call_api(0, "POST", "/v1/leases/acquire", key="job", wait_ms=30_000)
        (deployment.directory / "acquired").touch()
        ran_while_frozen = wait_until(lambda: deployment.read_lines("grouped"), 5)
    finally:
        for guard_id in guard_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(guard_id, signal.SIGKILL)
    cli.wait()
    (deployment.directory / "killed").touch()
    survived_kill = wait_until(lambda: deployment.read_lines("survived"), 5)
check_promise(
    not ran_while_frozen and not survived_kill,
    f"expected nothing to run beside the next holder; {ran_while_frozen=}, {survived_kill=}",
)
print("the command did not run beside the next holder")
