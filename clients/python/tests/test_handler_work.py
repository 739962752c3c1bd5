"""After a timeout, a task keeps its key until its handler's work has ended."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys

import pytest
from dev_cluster import create_environment
from fake_cluster import Reply
from support import REPOSITORY, wait_until

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 30_000, "key": "k"}
# The work holds a lock on a file, which the server tests when the nack arrives.
JOB = """
import asyncio, fcntl, signal, sys, time

def take_lock():
    file = open("lock", "w")
    fcntl.flock(file, fcntl.LOCK_EX)
    open("started", "w").close()
    return file

def hold_lock(seconds=600):
    with take_lock():
        time.sleep(seconds)

async def await_with_lock():
    with take_lock():
        await asyncio.sleep(600)

if __name__ == "__main__":
    if sys.argv[1:] == ["ignore-sigterm"]:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    hold_lock()
"""
WORKER = """
{prelude}
import asyncio, concurrent.futures, multiprocessing, os, subprocess, sys, threading, time
import wayline, wayline.aio, wayline._task_timer, wayline._worker
from job import await_with_lock, hold_lock

wayline._worker._POLL_DURATION = 0.2
COMMAND = [sys.executable, "job.py"]
SHELL_COMMAND = sys.executable + " job.py"
stop, pool = threading.Event(), concurrent.futures.ThreadPoolExecutor()

# The limits count from the start of the work, however slow the machine is.
timer_type = wayline._task_timer.TaskTimer
get_remaining = timer_type._get_remaining
timer_type._get_remaining = lambda timer: get_remaining(timer) if os.path.exists("started") else 1

def stop_after_start():
    while not os.path.exists("started"):
        time.sleep(0.02)
    stop.set()

{async_keyword}def handle_task(task):
    {statement}

threading.Thread(target=stop_after_start, daemon=True).start()
options = dict(stop=stop, {options})
if {is_async}:
    asyncio.run(wayline.aio.Client().get_queue("jobs").run_worker(handle_task, **options))
else:
    wayline.Client().get_queue("jobs").run_worker(handle_task, **options)
"""
GEVENT = "import gevent.monkey; gevent.monkey.patch_all()"
TIMEOUT = "task_timeout=0.1"
THREADS = "task_timeout=0.1, concurrency=2"


@pytest.fixture
def run_worker(fake, tmp_path):
    """Returns the worker's exit status, and the fields of its one nack."""
    lock_states = []

    def record_nack():
        with (tmp_path / "lock").open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                lock_states.append("free")
            except BlockingIOError:
                lock_states.append("held")
        return {}

    def run_program(statement, options, prelude=""):
        is_async = "await" in statement
        source = WORKER.format(**locals(), async_keyword="async " if is_async else "")
        (tmp_path / "job.py").write_text(JOB)
        fake.set_replies("dequeue", {"messages": [DELIVERY]}, Reply(delay=0.05))
        fake.set_replies("extend", {"results": [{"valid_for_ms": 30_000}]})
        fake.set_replies("nack", record_nack)
        environment = create_environment(
            WAYLINE_ENDPOINTS=",".join(fake.endpoints),
            PYTHONPATH=str(REPOSITORY / "clients/python/src"),
        )
        command = [sys.executable, "-c", source]
        worker = subprocess.Popen(command, cwd=tmp_path, env=environment, start_new_session=True)
        try:
            status = worker.wait(60)
            wait_until(lambda: lock_states, timeout=20)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(worker.pid, signal.SIGKILL)
            worker.wait()
        assert lock_states == ["free"]
        assert not fake.requests["complete"]
        return status, fake.requests["nack"][0].fields

    return run_program


@pytest.mark.parametrize(
    ("statement", "options"),
    [
        ("subprocess.run(COMMAND)", THREADS),
        ("subprocess.run(SHELL_COMMAND + '; true', shell=True)", TIMEOUT),
        ("subprocess.run(SHELL_COMMAND + ' &', shell=True); time.sleep(600)", TIMEOUT),
        ("subprocess.run([*COMMAND, 'ignore-sigterm'])", THREADS + ", kill_delay=6"),
        ("os.system(SHELL_COMMAND)", THREADS),
        (
            "process = multiprocessing.Process(target=hold_lock); process.start(); process.join()",
            TIMEOUT,
        ),
        ("pool.submit(subprocess.run, COMMAND).result()", TIMEOUT),
        ("pool.submit(hold_lock, 2).result()", TIMEOUT),
        ("threading.Thread(target=hold_lock, args=[2]).start(); time.sleep(600)", TIMEOUT),
        (
            "thread = threading.Thread(target=hold_lock, args=[2]); thread.start(); thread.join()",
            TIMEOUT,
        ),
        ("await (await asyncio.create_subprocess_exec(*COMMAND)).wait()", TIMEOUT),
        ("await asyncio.to_thread(subprocess.run, COMMAND)", TIMEOUT),
        ("await asyncio.to_thread(hold_lock, 2)", TIMEOUT),
        ("await asyncio.wait([asyncio.create_task(await_with_lock())])", TIMEOUT),
        pytest.param(
            "threading.Thread(target=hold_lock, daemon=True).start(); time.sleep(600)",
            TIMEOUT,
            marks=pytest.mark.xfail(strict=True, reason="a library's daemon thread never ends"),
        ),
        pytest.param(
            "os.system(SHELL_COMMAND + ' &'); time.sleep(600)",
            TIMEOUT,
            marks=pytest.mark.xfail(strict=True, reason="nothing marks an orphan of os.system"),
        ),
    ],
)
def test_timeout_ends_the_work_before_the_nack(run_worker, statement, options):
    status, nack = run_worker(statement, options)
    assert status == 0
    assert nack["error"].startswith("TimeoutError: the handler exceeded its task_timeout")
    assert "refund_attempt" not in nack


@pytest.mark.parametrize(
    "statement", ["subprocess.run(COMMAND)", "await asyncio.to_thread(subprocess.run, COMMAND)"]
)
def test_grace_period_ends_the_work_before_the_refund(run_worker, statement):
    status, nack = run_worker(statement, "grace_period=0.1, concurrency=2")
    assert (status, nack["refund_attempt"]) == (0, True)


@pytest.mark.parametrize("options", [TIMEOUT, THREADS])
@pytest.mark.parametrize(
    "statement",
    [
        "hold_lock()",
        "subprocess.run(COMMAND)",
        "gevent.spawn(hold_lock).join()",
        "gevent.spawn(subprocess.run, COMMAND).join()",
        "hold_lock(0)\n    while True: pass",
    ],
)
def test_timeout_ends_a_handler_under_gevent(run_worker, statement, options):
    status, nack = run_worker(statement, options, GEVENT)
    assert status == 0
    assert nack["error"].startswith("TimeoutError: the handler exceeded its task_timeout")


@pytest.mark.parametrize(
    ("limit", "is_refunded"), [("task_timeout", False), ("grace_period", True)]
)
def test_process_exits_before_the_nack_if_a_thread_stays_blocked(run_worker, limit, is_refunded):
    status, nack = run_worker("hold_lock()", f"{limit}=0.1, concurrency=2, kill_delay=0.5")
    assert (status, "refund_attempt" in nack) == (124, is_refunded)
    assert limit in nack["error"]


@pytest.mark.xfail(strict=True, reason="only a timeout or a grace period ends subprocesses")
def test_exception_ends_the_work_before_the_nack(run_worker):
    statement = "subprocess.Popen(COMMAND)\n    stop.wait()\n    raise ValueError"
    assert run_worker(statement, "task_timeout=600")[1]["error"].startswith("ValueError")


def test_timeout_spares_the_subprocess_of_another_thread(run_worker):
    prelude = "import atexit, os, subprocess; other = subprocess.Popen(['sleep', '600'])\n"
    prelude += "atexit.register(lambda: other.poll() and os._exit(1))"
    assert run_worker("subprocess.run(COMMAND)", TIMEOUT, prelude)[0] == 0
