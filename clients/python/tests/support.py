import threading
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {timeout} s"
        time.sleep(0.02)


def wait_for_call_threads():
    wait_until(lambda: "wayline-call" not in [thread.name for thread in threading.enumerate()])
