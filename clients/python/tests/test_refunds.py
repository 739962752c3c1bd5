"""Each grant reaches the application or is given back, whatever ends its call."""

import asyncio
import contextlib
import signal
import subprocess
import sys
import threading
import time

import pytest
from dev_cluster import create_environment
from fake_cluster import DISCONNECT, FREEZE, Reply, create_failure
from support import REPOSITORY, wait_until

import wayline
import wayline.aio

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 30_000, "key": "key"}
DEQUEUED = {"messages": [DELIVERY]}
NEXT = {"next": {"messages": [{**DELIVERY, "receipt": "r2"}]}}
GRANT = {"token": "7", "valid_for_ms": 30_000}


@pytest.fixture
def queue(fake, fake_client):
    fake.set_replies("dequeue", DEQUEUED)
    return fake_client.get_queue("jobs")


def list_refunds(fake):
    nacks = [request.fields for request in fake.requests["nack"]]
    return [receipt for nack in nacks if nack.get("refund_attempt") for receipt in nack["receipts"]]


def wait_for_refund(fake, receipt):
    wait_until(lambda: receipt in list_refunds(fake), timeout=20)


def interrupt_main_thread():
    signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)


@pytest.fixture
def interruptible():
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    yield
    signal.signal(signal.SIGUSR1, previous_handler)


def test_next_message_of_a_refused_ack_is_refunded(fake, queue):
    stop = threading.Event()
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "key": ""}]})
    refusal = {"results": [{"error": create_failure("FENCED").body}], **NEXT}
    fake.set_replies("ack", lambda: stop.set() or refusal)
    queue.run_worker(lambda task: None, stop=stop)
    wait_for_refund(fake, "r2")


@pytest.mark.parametrize(
    ("operation", "reply", "expected_handler_count"),
    [("dequeue", DEQUEUED, 0), ("complete", NEXT, 1)],
)
def test_task_that_arrives_after_stop_is_refunded(
    fake, queue, operation, reply, expected_handler_count
):
    stop, tasks = threading.Event(), []
    fake.set_replies(operation, lambda: stop.set() or reply)
    queue.run_worker(tasks.append, stop=stop)
    assert len(tasks) == expected_handler_count
    assert len(list_refunds(fake)) == 1


def test_stopped_worker_leaves_an_unknown_dequeue_to_the_background(fake, queue):
    stop, has_returned = threading.Event(), threading.Event()
    fake.set_replies(
        "dequeue", lambda: stop.set() or DISCONNECT, lambda: has_returned.wait(20) and DEQUEUED
    )
    queue.run_worker(pytest.fail, stop=stop)
    assert not fake.requests["nack"]
    has_returned.set()
    wait_for_refund(fake, "r1")
    assert len(set(fake.get_values("dequeue", "request_id"))) == 1


def test_stopped_worker_does_not_wait_for_a_silent_server(fake, queue, monkeypatch):
    monkeypatch.setattr(wayline._worker, "_POLL_DURATION", 0.2)
    monkeypatch.setattr(wayline._consumer, "compute_attempt_timeout", lambda visibility: 30)
    stop, has_returned = threading.Event(), threading.Event()
    fake.set_replies("dequeue", lambda: stop.set() or (has_returned.wait(20) and DEQUEUED))
    queue.run_worker(pytest.fail, stop=stop)
    has_returned.set()
    wait_for_refund(fake, "r1")


@pytest.mark.usefixtures("interruptible")
@pytest.mark.parametrize(
    ("operation", "reply", "call", "expected_receipt"),
    [
        ("dequeue", DEQUEUED, lambda queue: queue.dequeue(wait=5), "r1"),
        ("dequeue", DEQUEUED, lambda queue: queue.receive_task(wait=5), "r1"),
        ("dequeue", DEQUEUED, lambda queue: queue.run_worker(pytest.fail), "r1"),
        ("complete", NEXT, lambda queue: queue.run_worker(lambda task: None), "r2"),
    ],
)
def test_delivery_of_an_interrupted_call_is_refunded(
    fake, queue, operation, reply, call, expected_receipt
):
    has_raised = threading.Event()

    def interrupt_call():
        time.sleep(0.05)
        interrupt_main_thread()
        return has_raised.wait(20) and reply

    fake.set_replies(operation, interrupt_call, reply)
    with pytest.raises(KeyboardInterrupt):
        call(queue)
    has_raised.set()
    wait_for_refund(fake, expected_receipt)
    assert len(set(fake.get_values(operation, "request_id"))) == 1


@pytest.mark.usefixtures("interruptible")
def test_lease_of_an_interrupted_call_is_released(fake, fake_client):
    fake.set_replies("acquire", lambda: interrupt_main_thread() or FREEZE, GRANT)
    with pytest.raises(KeyboardInterrupt):
        fake_client.lease("key")
    wait_until(lambda: fake.get_values("release", "token") == [7], timeout=20)


def test_delivery_whose_state_arrives_damaged_is_refunded(fake, queue):
    state = {"version": "1", "size": "3", "sha256": "0" * 64, "data": "YWJj"}
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "state": state}]})
    with pytest.raises(wayline.DataCorruptedError):
        queue.receive_task()
    wait_for_refund(fake, "r1")


CANCELLING_PROGRAM = """
import asyncio, wayline.aio

async def cancel_calls():
    async with wayline.aio.Client() as client:
        queue = client.get_queue("jobs")
        calls = asyncio.gather(client.lease("key"), queue.receive_task(wait=None))
        await asyncio.to_thread(input)
        calls.cancel()
        await asyncio.wait([calls])
        calls.exception()

asyncio.run(cancel_calls())
print("closed", flush=True)
"""


def test_exit_waits_to_give_back_the_late_grants_of_a_closed_client(fake):
    is_closed = threading.Event()
    fake.set_replies("acquire", lambda: is_closed.wait(60) and Reply(GRANT, delay=0.2))
    fake.set_replies("dequeue", lambda: is_closed.wait(60) and Reply(DEQUEUED, delay=0.2))
    environment = create_environment(
        WAYLINE_ENDPOINTS=fake.endpoints[0], PYTHONPATH=str(REPOSITORY / "clients/python/src")
    )
    command = [sys.executable, "-c", CANCELLING_PROGRAM]
    with subprocess.Popen(
        command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as program:
        wait_until(lambda: fake.requests["acquire"] and fake.requests["dequeue"])
        program.stdin.write(b"\n")
        assert program.stdout.readline() == b"closed\n"
        is_closed.set()
    assert (fake.get_values("release", "token"), list_refunds(fake)) == ([7], ["r1"])


def test_worker_that_is_closed_and_cancelled_twice_refunds_before_it_ends(fake):
    fake.set_replies("dequeue", DEQUEUED)

    async def run_worker():
        async def handle_task(task):
            worker.cancel()
            try:
                await asyncio.Event().wait()
            finally:
                client.close()
                worker.cancel()
                await asyncio.sleep(0.1)

        client = wayline.aio.Client(fake.endpoints)
        worker = asyncio.create_task(client.get_queue("jobs").run_worker(handle_task))
        await asyncio.wait([worker])
        assert worker.cancelled()
        assert list_refunds(fake) == ["r1"]

    asyncio.run(run_worker())


def test_task_of_a_closed_event_loop_is_refunded(fake):
    fake.set_replies("dequeue", DEQUEUED)
    loop = asyncio.new_event_loop()

    async def handle_task(task):
        handlers.append(asyncio.current_task())
        loop.stop()
        await asyncio.Event().wait()

    handlers = []
    with contextlib.closing(wayline.aio.Client(fake.endpoints)) as client:
        handlers.append(loop.create_task(client.get_queue("jobs").run_worker(handle_task)))
        loop.run_forever()
        loop.close()
        wait_for_refund(fake, "r1")


@pytest.mark.xfail(strict=True, reason="a blocked handler keeps its key until kill_delay")
def test_handler_that_blocks_on_a_thread_is_refunded_after_its_grace_period(fake, queue):
    stop, is_refunded, results = threading.Event(), threading.Event(), []
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "valid_for_ms": 900_000}]}, {})
    fake.set_replies("nack", lambda: is_refunded.set() or {})

    def block_thread(task):
        stop.set()
        results.append(is_refunded.wait(1.5))

    queue.run_worker(block_thread, stop=stop, concurrency=2, grace_period=0.1)
    assert results == [True]


def test_interrupt_while_a_handler_returns_leaves_no_lock_held(fake, queue, monkeypatch):
    stop, is_interrupting = threading.Event(), threading.Event()
    set_async_exception = wayline._interrupters._set_async_exception

    def set_exception_late(thread_id, error_type):
        is_interrupting.set()
        time.sleep(0.2)  # The handler's thread now waits for the timer's lock.
        set_async_exception(thread_id, error_type)

    def handle_task(task):
        stop.set()
        is_interrupting.wait(20)

    monkeypatch.setattr(wayline._interrupters, "_set_async_exception", set_exception_late)
    worker = threading.Thread(
        target=lambda: queue.run_worker(handle_task, stop=stop, grace_period=0.1), daemon=True
    )
    worker.start()
    worker.join(20)
    assert not worker.is_alive()
    wait_for_refund(fake, "r1")


def test_refund_is_retried_after_the_client_is_closed(fake, fake_client, queue, suspend_machine):
    task = queue.receive_task()
    fake.set_replies("extend", create_failure("UNAVAILABLE"))
    fake.set_replies("nack", create_failure("UNAVAILABLE"))
    suspend_machine(60)
    task.nack(0, refund_attempt=True)
    fake_client.close()
    nack_count = len(fake.requests["nack"])
    wait_until(lambda: len(fake.requests["nack"]) > nack_count + 1, timeout=20)


def test_asyncio_call_that_is_interrupted_as_its_thread_starts_is_refunded(fake, monkeypatch):
    start_thread = threading.Thread.start

    def start_and_interrupt(thread):
        monkeypatch.setattr(threading.Thread, "start", start_thread)
        start_thread(thread)
        wait_until(lambda: fake.requests["dequeue"])
        raise KeyboardInterrupt

    async def receive_task():
        monkeypatch.setattr(threading.Thread, "start", start_and_interrupt)
        await wayline.aio.Client(fake.endpoints).get_queue("jobs").receive_task()

    fake.set_replies("dequeue", DEQUEUED)
    with pytest.raises(KeyboardInterrupt):
        asyncio.run(receive_task())
    wait_for_refund(fake, "r1")


def test_cancelled_asyncio_worker_refunds_a_task_whose_checkpoint_is_being_uploaded(fake):
    is_refunded = threading.Event()
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "valid_for_ms": 900_000}]})
    fake.set_replies("state", lambda: is_refunded.wait(60) and create_failure("FENCED"))
    fake.set_replies("nack", lambda: is_refunded.set() or {})

    async def handle_task(task):
        return wayline.Completion(bytes(2 << 20))

    async def cancel_worker():
        queue = wayline.aio.Client(fake.endpoints).get_queue("jobs")
        worker = asyncio.create_task(queue.run_worker(handle_task))
        await asyncio.to_thread(wait_until, lambda: fake.requests["state"])
        worker.cancel()
        await asyncio.wait([worker])

    asyncio.run(cancel_worker())
    wait_for_refund(fake, "r1")
