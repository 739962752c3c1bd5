import contextlib
import fcntl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        assert time.monotonic() < deadline, f"the condition was still false after {timeout} s"
        time.sleep(0.02)


def wait_for_call_threads():
    wait_until(lambda: "wayline-call" not in [thread.name for thread in threading.enumerate()])


@contextlib.contextmanager
def start_worker(worker):
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        result = executor.submit(worker.run, stop)
        try:
            yield
        finally:
            stop.set()
            result.result()


def is_lock_free(path):
    with path.open() as file, contextlib.suppress(BlockingIOError):
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False
