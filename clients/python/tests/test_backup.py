"""The backup process, and workers whose handlers hold the GIL until they read a byte."""

import contextlib
import errno
import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from dev_cluster import create_environment
from support import REPOSITORY, wait_until

import wayline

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
    handle_task, visibility={VISIBILITY}, stop=stop, task_timeout=float(sys.argv[2]) or None,
    kill_delay=2 * {VISIBILITY},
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


def test_worker_that_holds_the_gil_past_its_timeout_is_killed_first(cluster, client):
    queue = client.get_queue("gil-timeout")
    with start_worker(cluster, queue, task_timeout=1) as worker:
        (message,) = queue.dequeue(wait=120)
        assert worker.poll() == -signal.SIGKILL
    assert message.attempt == 2
    assert "task_timeout of 1.0 s" in message.last_error


DELIVERY = {
    "message_id": "m1",
    "receipt": "r1",
    "attempt": 1,
    "valid_for_ms": 900_000,
    "key": "key",
}
OTHER_DELIVERY = {**DELIVERY, "receipt": "r2"}
STALLING_WORKER = """
import ctypes, sys, threading, wayline

def handle_task(task):
    print(task._receipt, flush=True)
    if task._receipt == "r1":
        sys.stdin.buffer.raw.read(1)
        ctypes.PyDLL(None).write(1, b"stalled\\n", 8)
        ctypes.PyDLL(None).getchar()

sys.setswitchinterval(60)
wayline.Client().get_queue("jobs").run_worker(handle_task, visibility=1, concurrency=2)
"""
BRIEFLY_STALLING_WORKER = """
import ctypes, wayline

def handle_task(task):
    while True:
        ctypes.PyDLL(None).usleep(100_000)

wayline.Client().get_queue("jobs").run_worker(handle_task, visibility=6, concurrency=2)
"""
EXECUTING_WORKER = """
import os, sys, wayline

def handle_task(task):
    input()
    os.execv(sys.executable, [sys.executable, "-c", "input()"])

wayline.Client().get_queue("jobs").run_worker(handle_task)
"""


@contextlib.contextmanager
def start_program(fake, source):
    environment = create_environment(
        WAYLINE_ENDPOINTS=fake.endpoints[0], PYTHONPATH=str(REPOSITORY / "clients/python/src")
    )
    command = [sys.executable, "-c", source]
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as program:
        try:
            yield program
        finally:
            program.kill()


def list_live_children(process_id):
    command = ["ps", "-o", "pid=,stat=", "--ppid", str(process_id)]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return [int(line.split()[0]) for line in lines if "Z" not in line]


@pytest.mark.parametrize("operation", ["dequeue", "complete"])
def test_delivery_to_another_loop_is_refunded_while_the_gil_is_held(fake, operation):
    is_stalled, is_repeatable = threading.Event(), threading.Event()
    dequeued = {"messages": [OTHER_DELIVERY]}
    reply = dequeued if operation == "dequeue" else {"next": dequeued}

    def reply_during_stall():
        is_repeatable.set()
        return is_stalled.wait(60) and reply

    second_task = {"messages": [{**DELIVERY, "receipt": "r3"}]}
    fake.set_replies(
        "dequeue",
        {"messages": [DELIVERY]},
        reply_during_stall if operation == "dequeue" else second_task,
    )
    fake.set_replies("complete", reply_during_stall)
    with start_program(fake, STALLING_WORKER) as worker:
        assert is_repeatable.wait(60)
        worker.stdin.write(b"x")
        while (line := worker.stdout.readline()) != b"stalled\n":
            assert line
        is_stalled.set()
        wait_until(lambda: fake.requests["nack"], timeout=20)
        assert fake.requests["nack"][0].fields["receipts"] == ["r2"]
        assert fake.requests["nack"][0].fields["refund_attempt"]
        assert len(set(fake.get_values(operation, "request_id")[-2:])) == 1


def test_short_stalls_add_up_to_the_refund_of_a_delivery_to_another_loop(fake):
    is_repeated = threading.Event()

    def reply_once_repeated():
        if None in fake.get_values("dequeue", "wait_ms"):  # Only a repeat does not wait.
            is_repeated.set()
        return is_repeated.wait(60) and {"messages": [OTHER_DELIVERY]}

    fake.set_replies("dequeue", {"messages": [DELIVERY]}, reply_once_repeated)
    with start_program(fake, BRIEFLY_STALLING_WORKER):
        wait_until(lambda: fake.requests["nack"], timeout=40)
    assert fake.requests["nack"][0].fields["receipts"] == ["r2"]


def test_worker_does_not_handle_a_task_that_the_backup_process_has_claimed(
    fake, fake_client, monkeypatch
):
    publish_call, stop = wayline._backup.Slot.publish_call, threading.Event()

    def publish_and_claim(slot, *arguments, **options):
        publish_call(slot, *arguments, **options)
        if not fake.requests["nack"]:
            slot.claim_call(slot.read_call())

    monkeypatch.setattr(wayline._backup.Slot, "publish_call", publish_and_claim)
    fake.set_replies("dequeue", {"messages": [DELIVERY]}, {"messages": [OTHER_DELIVERY]})
    fake_client.get_queue("jobs").run_worker(lambda task: stop.set(), stop=stop)
    assert fake.get_values("nack", "receipts") == [["r1"]]
    assert fake.get_values("complete", "receipt") == ["r2"]


def test_backup_process_ends_when_its_worker_calls_exec(fake):
    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    with start_program(fake, EXECUTING_WORKER) as worker:
        wait_until(lambda: list_live_children(worker.pid))
        worker.stdin.write(b"\n")
        wait_until(lambda: not list_live_children(worker.pid), timeout=20)
        assert worker.poll() is None


def test_killed_backup_process_is_restarted(fake_client, monkeypatch):
    monkeypatch.setattr(wayline._backup, "_MIN_RESTART_INTERVAL", 0, raising=False)
    with fake_client._backup.reserve_slot():
        backup = fake_client._backup._processes[os.getpid()]
        killed_process = backup.process
        killed_process.kill()
        wait_until(lambda: backup.process is not killed_process, timeout=20)


def test_backup_process_ends_if_the_worker_may_not_signal_it(fake_client, monkeypatch):
    def refuse_signal(*arguments):
        raise PermissionError(errno.EPERM, "as after os.setuid, which only root may call")

    with fake_client._backup.reserve_slot():
        process = fake_client._backup._processes[os.getpid()].process
        monkeypatch.setattr(os, "kill", refuse_signal)
    assert process.wait(60) == 0


def test_fork_waits_while_the_backup_process_starts(fake_client, monkeypatch):
    start_process, events = subprocess.Popen, []

    def fork_child():
        if (child_id := os.fork()) == 0:
            os._exit(0)
        events.append("forked")
        os.waitpid(child_id, 0)

    def start_during_fork(*arguments, **options):
        forker.start()
        time.sleep(0.3)
        events.append("started")
        return start_process(*arguments, **options)

    forker = threading.Thread(target=fork_child)
    monkeypatch.setattr(subprocess, "Popen", start_during_fork)
    with fake_client._backup.reserve_slot():
        forker.join()
    assert events == ["started", "forked"]


STALL = """
    ctypes.PyDLL(None).write(1, b"stalled\\n", 8)
    ctypes.PyDLL(None).getchar()
"""
HOLDER = "import ctypes, wayline\nwith wayline.Client().lease('key', ttl=1) as lease:" + STALL
TASK_HOLDER = HOLDER.replace("lease('key', ttl=1)", "get_queue('jobs').receive_task(visibility=1)")
ASYNCIO_HOLDER = f"""
import asyncio, ctypes, wayline.aio
async def hold_lease():
    lease = await wayline.aio.Client().lease("key", ttl=1){STALL}
asyncio.run(hold_lease())
"""


@pytest.mark.parametrize(
    "source",
    [
        pytest.param(HOLDER, id="lease"),
        pytest.param(TASK_HOLDER, id="task"),
        pytest.param(ASYNCIO_HOLDER, id="asyncio"),
        pytest.param("import gevent.monkey; gevent.monkey.patch_all()\n" + HOLDER, id="gevent"),
        pytest.param(
            "import sys; sys.frozen = True\n" + HOLDER,
            id="frozen",
            marks=pytest.mark.xfail(
                strict=True, raises=TimeoutError, reason="it has no interpreter to start"
            ),
        ),
    ],
)
def test_plain_lease_is_renewed_while_its_holder_has_the_gil(fake, source):
    renewals, validity = threading.Semaphore(0), {"valid_for_ms": 1000}
    fake.set_replies("acquire", {"token": "7", **validity})
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, **validity}]})
    fake.set_replies("renew", lambda: renewals.release() or validity)
    fake.set_replies("extend", lambda: renewals.release() or {"results": [validity]})
    with start_program(fake, source) as holder:
        assert holder.stdout.readline() == b"stalled\n"
        # On a busy machine, some renewals can precede the stall.
        for _ in range(len(fake.requests["renew"] + fake.requests["extend"]) + 3):
            if not renewals.acquire(timeout=1.5):
                raise TimeoutError("the lease was not renewed")


@pytest.mark.parametrize("signal_number", [None, signal.SIGSTOP, signal.SIGKILL])
def test_plain_lease_lasts_through_a_stall_unless_its_holder_is_stopped(
    cluster, client, signal_number
):
    key = f"gil-lease-{signal_number}"
    source = HOLDER.replace("'key', ttl=1", f"{key!r}, ttl=3") + "    assert lease.is_valid"
    with start_program(cluster, source) as holder:
        assert holder.stdout.readline() == b"stalled\n"
        if signal_number:
            holder.send_signal(signal_number)
            client.lease(key, wait=60).release()
        else:
            with pytest.raises(wayline.LeaseHeldError):
                client.lease(key, wait=7)
            holder.communicate(b"x", timeout=60)
            assert holder.returncode == 0


WAITING_HOLDER = """
import contextlib, ctypes, os, wayline

PR_SET_CHILD_SUBREAPER = 36
ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, {is_subreaper}, 0, 0, 0)
with wayline.Client().lease("key"), contextlib.suppress(ChildProcessError):
    while True:
        os.wait()
"""


@pytest.mark.parametrize("is_subreaper", [False, True])
def test_holder_can_wait_until_it_has_no_children(fake, is_subreaper):
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 30_000})
    with start_program(fake, WAITING_HOLDER.format(is_subreaper=is_subreaper)) as holder:
        assert holder.wait(20) == 0


def test_clients_share_a_backup_process_that_ends_once_it_is_idle(fake, fake_client):
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 30_000})
    with wayline.Client(fake.endpoints) as other, fake_client.lease("a"), other.lease("b"):
        process = wayline._lease_backup._processes[os.getpid(), other._lease_backup._settings_key]
        assert len(process.used_indexes) == 2
        wait_until(lambda: not process._has_process_ended())
    wait_until(process._has_process_ended, timeout=20)


CLOSING_HOLDER = """
import ctypes, wayline

with wayline.Client() as client:
    lease = client.lease("key", ttl=1)
while lease.is_valid:
    ctypes.PyDLL(None).usleep(200_000)
"""


def test_lease_of_a_closed_client_expires_although_its_holder_stalls(fake):
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 1000})
    fake.set_replies("renew", {"valid_for_ms": 1000})
    with start_program(fake, CLOSING_HOLDER) as holder:
        assert holder.wait(20) == 0


EXITING_ASYNCIO_WORKER = """
import asyncio, wayline.aio

loop = asyncio.new_event_loop()

async def handle_task(task):
    loop.stop()
    await asyncio.sleep(60)

worker = loop.create_task(wayline.aio.Client().get_queue("jobs").run_worker(handle_task))
loop.run_forever()
loop.close()
"""


def test_exit_waits_for_the_refund_of_a_closed_event_loop(fake):
    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    with start_program(fake, EXITING_ASYNCIO_WORKER) as worker:
        worker.wait(60)
    assert fake.get_values("nack", "refund_attempt")[:1] == [True]
