"""Programs that gevent has patched."""

import subprocess
import sys

import pytest
from dev_cluster import create_environment
from fake_cluster import Reply
from support import REPOSITORY

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 600_000, "key": "k"}
PRELUDE = """
import gevent.monkey; gevent.monkey.patch_all()
import contextlib, gevent.event, gevent.pool, os, wayline
"""
WORKER = """
def kill_job():
    (job := gevent.spawn(gevent.sleep, 600)).kill()
    return job

def start_pool():
    (pool := gevent.pool.Pool()).spawn(gevent.sleep, 600)
    return pool

def handle_task(task):
    open("called", "w").close()
    return {expression}

class Stop:
    def is_set(self):
        return os.path.exists("called")

if __name__ == "__main__":
    worker = wayline.Worker(wayline.Client(), isolation={isolation!r})
    worker.register_handler("jobs", handle_task, visibility=600)
    with contextlib.suppress(TypeError):
        worker.run(Stop())
"""


@pytest.fixture
def run_program(fake, tmp_path):
    def run_source(source):
        (tmp_path / "program.py").write_text(PRELUDE + source)
        fake.set_replies("dequeue", {"messages": [DELIVERY]}, Reply(delay=0.05))
        environment = create_environment(
            WAYLINE_ENDPOINTS=",".join(fake.endpoints),
            PYTHONPATH=str(REPOSITORY / "clients/python/src"),
        )
        command = [sys.executable, "program.py"]
        subprocess.run(command, cwd=tmp_path, env=environment, check=True, timeout=120)

    return run_source


@pytest.mark.parametrize(
    ("expression", "error"),
    [
        ("gevent.spawn(gevent.sleep, 600)", "DeferredWorkError"),
        ("{'result': gevent.event.AsyncResult()}", "DeferredWorkError"),
        ("start_pool()", "DeferredWorkError"),
        ("gevent.joinall([gevent.spawn(int, 'x')])", "ValueError"),
        ("kill_job()", "was killed"),
        ("gevent.joinall([gevent.spawn(wayline.FollowUp, 'next', b'')])", "would be dropped"),
    ],
)
def test_returned_greenlet_counts_as_a_future(fake, run_program, expression, error):
    run_program(WORKER.format(expression=expression, isolation="thread"))
    assert not fake.requests["complete"]
    assert error in fake.get_values("nack", "error")[0]


@pytest.mark.parametrize("isolation", ["thread", "process"])
def test_handler_calls_its_task_and_returns_finished_greenlets(fake, run_program, isolation):
    fake.set_replies("state", Reply({"version": 1}, delay=0.2))
    expression = "gevent.joinall([gevent.spawn(task.write_state, bytes(1 << 20))])"
    run_program(WORKER.format(expression=expression, isolation=isolation))
    assert (len(fake.requests["complete"]), fake.requests["nack"]) == (1, [])


def test_large_message_to_a_stopped_child_does_not_block_other_greenlets(run_program):
    run_program(
        """
import signal
from wayline._handler_process import _Child
from wayline._process_protocol import Job

if __name__ == "__main__":
    signal.alarm(60)  # It ends a blocked hub.
    child = _Child()
    child.load_handler(int, lambda: True)
    os.kill(child.process.pid, signal.SIGSTOP)
    gevent.spawn(os.kill, child.process.pid, signal.SIGCONT)
    child._connection.send(Job(bytes(8 << 20)))
    assert child._receive_message() is None
    child.process.kill()
    child.close()
"""
    )


def test_lock_excludes_other_greenlets(run_program):
    run_program(
        "with (lock := wayline._locks.create_reentrant_lock()):\n"
        "    assert not gevent.spawn(lock.acquire, False).get()"
    )
