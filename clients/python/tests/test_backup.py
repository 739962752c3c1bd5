"""A worker in its own process, whose handler holds the GIL until it reads a byte."""

import contextlib
import signal
import subprocess
import sys

import pytest
from dev_cluster import create_environment
from support import REPOSITORY

VISIBILITY = 5
WORKER = f"""
import ctypes, sys, threading, wayline

stop = threading.Event()

def handle_task(task):
    print("started", flush=True)
    ctypes.PyDLL(None).getchar()
    stop.set()
    return wayline.Completion(b"attempt %d" % task.attempt)

wayline.Client().get_queue(sys.argv[1]).run_worker(
    handle_task, visibility={VISIBILITY}, stop=stop, task_timeout=float(sys.argv[2]) or None
)
"""


@contextlib.contextmanager
def start_worker(cluster, queue, task_timeout=0):
    queue.enqueue(b"", key=queue.name)
    environment = create_environment(
        WAYLINE_ENDPOINTS=",".join(cluster.endpoints),
        PYTHONPATH=str(REPOSITORY / "clients/python/src"),
    )
    command = [sys.executable, "-c", WORKER, queue.name, str(task_timeout)]
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as worker:
        try:
            assert worker.stdout.readline() == b"started\n"
            yield worker
        finally:
            worker.kill()


def test_task_is_extended_while_its_handler_holds_the_gil(cluster, client):
    queue = client.get_queue("gil")
    with start_worker(cluster, queue) as worker:
        assert queue.dequeue(wait=2 * VISIBILITY) == []
        worker.communicate(b"x", timeout=120)
    assert client.read_state(queue.name).data == b"attempt 1"


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_task_of_a_frozen_or_killed_worker_is_not_extended(cluster, client, signal_number):
    queue = client.get_queue(f"gil-{signal_number.name}")
    with start_worker(cluster, queue) as worker:
        worker.send_signal(signal_number)
        assert [message.attempt for message in queue.dequeue(wait=120)] == [2]


def test_task_is_not_extended_past_its_timeout_while_the_gil_is_held(cluster, client):
    queue = client.get_queue("gil-timeout")
    with start_worker(cluster, queue, task_timeout=VISIBILITY):
        assert [message.attempt for message in queue.dequeue(wait=120)] == [2]
