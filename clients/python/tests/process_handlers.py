"""Handlers that a child process can import."""

import fcntl
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import wayline

WAIT_FOR_DELETION = "import os, sys, time\nwhile os.path.exists(sys.argv[1]): time.sleep(0.1)"


class RowError(Exception):
    def __init__(self, row_index, reason):
        super().__init__(f"row {row_index}: {reason}")
        self.lock = threading.Lock()


def count_attempts(task):
    assert task.is_valid
    task.write_state(b"%s %d" % (task.body, task.attempt))
    with_pid = b"%s %d" % (task.read_progress().data, os.getpid())
    return wayline.Completion(with_pid, follow_ups=(wayline.FollowUp(task.key, b"") for _ in "ab"))


def raise_row_error(task):
    raise RowError(7, "invalid")


def exit_process(task):
    os._exit(3)


def fork_and_return_key(task):
    if not (child_id := os.fork()):
        if task.body == b"write":
            task.write_state(b"fork")
        return sys.exit() if task.body == b"exit" else None
    os.waitpid(child_id, 0)
    assert task.read_state() is None
    return wayline.Completion(task.key.encode())


def watch_lease(task):
    threading.Thread(target=task.wait_for_loss, daemon=True).start()
    assert not task.wait_for_loss(0.5)
    return wayline.Completion(b"done")


def wait_for_file(task):
    path = Path(os.fsdecode(task.body))
    path.with_suffix(".started").write_text(str(os.getpid()))
    while not path.exists():
        time.sleep(0.02)
    return wayline.Completion(b"%d" % task.attempt)


def hold_gil_and_lock(task):
    """Holds the lock of the file in its body, as does a subprocess in a session of its own."""
    path = Path(os.fsdecode(task.body))
    with path.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        command = [sys.executable, "-c", WAIT_FOR_DELETION, path]
        subprocess.Popen(command, stdout=file, start_new_session=task.key.startswith("session"))
        path.with_suffix(".started").touch()
        re.match("(a+)+b", "a" * 100)
