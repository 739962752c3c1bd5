"""Runs the cases of the known issues on real processes. An open one fails in `check_promise`.

A case that fails anywhere else fails the run, so a fixed issue's case uses only `require`. One that
passes does not, because some bugs show only in most runs. PATTERN is a glob over the cases' names.
"""

import argparse
import contextlib
import os
import random
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
BROKEN_PROMISE_STATUS = 3
PORT_COUNT = 20
TIMEOUT_SECONDS = 600


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of PORT_COUNT ports, reserved in the way of local-cluster's `Ports`."""
    while True:
        first_port = random.randrange(10_000, 16_383 - PORT_COUNT)
        with contextlib.ExitStack() as reservations:
            try:
                for port in range(first_port, first_port + PORT_COUNT):
                    reservation = reservations.enter_context(socket.socket())
                    reservation.bind(("", port))
                    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            except OSError:
                continue
            yield first_port
            return


def run_case(case: Path, arguments: list[str]) -> str:
    """Returns `passed`, `xfailed` or `FAILED`."""
    start_time = time.monotonic()
    with reserve_ports() as first_port:
        result = subprocess.run(
            ["timeout", str(TIMEOUT_SECONDS), sys.executable, "-B", str(case), *arguments],
            cwd=REPOSITORY,
            env={**os.environ, "FIRST_PORT": str(first_port), "PYTHONPATH": str(DIRECTORY)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            check=False,
        )
    verdicts = {0: "passed"} if arguments else {0: "passed", BROKEN_PROMISE_STATUS: "xfailed"}
    verdict = verdicts.get(result.returncode)
    output = result.stdout.strip()
    print(
        f"{verdict or 'FAILED'} {case.stem} ({time.monotonic() - start_time:.0f} s):",
        output.rpartition("\n")[2][:300] if verdict else output,
        flush=True,
    )
    return verdict or "FAILED"


def write_report(path: Path, cases: list[Path], verdicts: list[str]) -> None:
    suite = ElementTree.Element("testsuite")
    for case, verdict in zip(cases, verdicts, strict=True):
        element = ElementTree.SubElement(suite, "testcase", classname="cases", name=case.stem)
        if verdict != "passed":
            ElementTree.SubElement(element, "skipped" if verdict == "xfailed" else "failure")
    ElementTree.ElementTree(suite).write(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", metavar="PATTERN", nargs="?", default="*")
    parser.add_argument("--control", action="store_true", help="omit each trigger; all must pass")
    parser.add_argument("--report", type=Path, help="write a JUnit XML report to this file")
    options = parser.parse_args()
    cases = sorted((DIRECTORY / "cases").glob(f"{options.pattern}.py"))
    if not cases:
        parser.error(f"no case matches {options.pattern!r}")
    # Builds once, before the cases start.
    subprocess.run([REPOSITORY / "wayline", "--help"], stdout=subprocess.DEVNULL, check=True)
    arguments = ["--control"] if options.control else []
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 8)) as executor:
        verdicts = list(executor.map(lambda case: run_case(case, arguments), cases))
    if options.report:
        write_report(options.report, cases, verdicts)
    sys.exit("FAILED" in verdicts)


if __name__ == "__main__":
    main()
