"""Retry policies, several queues in one worker, and handlers in child processes."""

import collections
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import process_handlers
import pytest
from dev_cluster import create_environment
from fake_cluster import Reply
from support import REPOSITORY, is_lock_free, start_worker, wait_until

import wayline
from wayline import RetryPolicy
from wayline._handler_slots import HandlerSlots, SharedSlotUser
from wayline.testing import HandlerTester

TIMEOUT = 120


@pytest.fixture(autouse=True)
def shorten_polls(monkeypatch):
    monkeypatch.setattr(wayline._worker, "_POLL_DURATION", 1)


@pytest.fixture
def create_queue(client):
    return lambda: client.get_queue(secrets.token_hex())


def wait_for_dead_letter(queue):
    wait_until(lambda: queue.list_messages("dead"), timeout=TIMEOUT)
    return queue.list_messages("dead")[0]


def test_policy_sets_the_delays_and_the_last_attempt():
    policy = RetryPolicy(max_attempts=5, initial_delay=10, max_delay=50)
    tester = HandlerTester(lambda task: 1 / 0, retry=policy)
    for index, limit in enumerate([10, 20, 40, 50, 50]):
        with pytest.raises(ZeroDivisionError):
            tester.retry_task() if index else tester.run_task()
        assert limit / 2 <= tester.last_attempt.delay <= limit
        assert tester.last_attempt.ending == ("dead" if index == 4 else "retried")


@pytest.mark.parametrize(
    "fields",
    [
        {"max_attempts": 0},
        {"initial_delay": -1},
        {"initial_delay": 301},
        {"max_delay": float("nan")},
        {"permanent_errors": ValueError},
    ],
)
def test_invalid_policy_is_refused(fields):
    with pytest.raises((ValueError, TypeError), match=next(iter(fields))):
        RetryPolicy(**fields)


def test_invalid_registrations_are_refused(fake_client):
    worker = wayline.Worker(fake_client, isolation="process")
    with pytest.raises(ValueError, match="no handler"):
        worker.run()
    with pytest.raises(TypeError, match="pickled"):
        worker.register_handler("jobs", lambda task: None)
    worker.register_handler("jobs", print)
    with pytest.raises(ValueError, match="already has a handler"):
        worker.register_handler("jobs", print)


@pytest.mark.parametrize("concurrency", [1, 2, 4])
def test_queues_share_the_concurrency_and_none_waits_for_another(client, create_queue, concurrency):
    queues, idle_queue = [create_queue() for _ in range(3)], create_queue()
    order, running, max_running_count = [], set(), 0

    def record_task(task):
        nonlocal max_running_count
        running.add(task)
        max_running_count = max(max_running_count, len(running))
        order.append(task.body)
        time.sleep(0.05)
        running.remove(task)

    worker = wayline.Worker(client, concurrency=concurrency)
    worker.register_handler(idle_queue.name, record_task)
    for queue in queues:
        queue.enqueue_batch([queue.name.encode()] * 1000)
        worker.register_handler(queue.name, record_task)

    def has_served_all():
        counts = collections.Counter(order)
        return all(counts[queue.name.encode()] >= 5 for queue in queues)

    with start_worker(worker):
        wait_until(has_served_all, timeout=TIMEOUT)
        idle_queue.enqueue(b"late")
        wait_until(lambda: b"late" in order, timeout=TIMEOUT)
    assert max(collections.Counter(order).values()) < 1000
    assert max_running_count <= concurrency


def test_one_busy_queue_gets_every_slot(client, create_queue):
    queue, barrier = create_queue(), threading.Barrier(4, timeout=TIMEOUT)
    queue.enqueue_batch([b""] * 3)
    worker = wayline.Worker(client, concurrency=3)
    for each in [create_queue(), queue, create_queue()]:
        worker.register_handler(each.name, lambda task: barrier.wait())
    with start_worker(worker):
        barrier.wait()


def test_task_without_a_slot_is_refunded(fake, fake_client):
    delivery = {"message_id": "m", "receipt": "r", "attempt": 1, "valid_for_ms": 30_000}
    both_polls, calls = threading.Barrier(2, timeout=TIMEOUT), []

    def deliver_message():
        both_polls.wait()
        return {"messages": [delivery]}

    def wait_for_refund(task):
        calls.append(task)
        wait_until(lambda: fake.requests["nack"], timeout=TIMEOUT)

    fake.set_replies("dequeue", deliver_message, deliver_message, Reply(delay=0.05))
    worker = wayline.Worker(fake_client)
    worker.register_handler("first", wait_for_refund)
    worker.register_handler("second", wait_for_refund)
    with start_worker(worker):
        wait_until(lambda: fake.requests["ack"], timeout=TIMEOUT)
    assert (len(calls), fake.get_values("nack", "refund_attempt")) == (1, [True])


@pytest.fixture
def refunded_slot_users(monkeypatch):
    """Returns the slots, a loop that has the only one, and a loop whose delivery was refunded."""
    monkeypatch.setattr(wayline._handler_slots, "_MAX_DELIVERY_WAIT", 0)
    slots = HandlerSlots(1, lambda: True)
    bulk, starved = SharedSlotUser("bulk", slots), SharedSlotUser("starved", slots)
    assert bulk.begin_poll() and starved.begin_poll() and bulk.begin_task()  # noqa: PT018
    assert not starved.begin_task()
    return slots, bulk, starved


def test_poll_after_a_refund_keeps_its_slot(refunded_slot_users):
    _, _, starved = refunded_slot_users
    assert [starved.get_reserved_duration() for _ in range(2)] == [float("inf"), 0.5]


def test_poll_after_a_slow_completion_keeps_its_slot_longer():
    user = SharedSlotUser("slow", HandlerSlots(1, lambda: True))
    user.record_completion(1)
    assert [user.get_reserved_duration() for _ in range(2)] == [3, 0.5]


def test_delivery_after_a_refund_waits_for_a_slot(refunded_slot_users):
    slots, bulk, starved = refunded_slot_users
    with ThreadPoolExecutor() as executor:
        has_slot = executor.submit(starved.begin_task)
        wait_until(lambda: has_slot.done() or starved in slots.waiters)
        time.sleep(0.1)
        bulk.release_slot()
    assert has_slot.result()


def test_process_is_reused_and_acts_on_its_task(client, create_queue):
    queue, keys = create_queue(), [secrets.token_hex() for _ in range(3)]
    queue.enqueue_batch([wayline.NewMessage(b"body", key=key) for key in keys])
    worker = wayline.Worker(client, isolation="process")
    worker.register_handler(queue.name, process_handlers.count_attempts)
    with start_worker(worker):
        for key in keys:
            wait_until(lambda key=key: client.get_queue(key).dequeue(wait=1), timeout=TIMEOUT)

    [(body, attempt, process_id)] = {tuple(client.read_state(key).data.split()) for key in keys}
    assert (body, attempt) == (b"body", b"1")
    assert int(process_id) != os.getpid()
    assert not Path(f"/proc/{int(process_id)}").exists()


@pytest.mark.parametrize(
    ("handler", "attempt", "texts"),
    [
        (process_handlers.raise_row_error, 1, ["RowError: row 7: invalid", "in raise_row_error"]),
        (process_handlers.exit_process, 2, ["ended with exit code 3"]),
    ],
)
def test_failure_in_a_process_is_the_tasks_error(client, create_queue, handler, attempt, texts):
    queue = create_queue()
    queue.enqueue(b"", key=secrets.token_hex())
    errors = (process_handlers.RowError,)
    retry = RetryPolicy(max_attempts=2, initial_delay=0, permanent_errors=errors)
    worker = wayline.Worker(client, isolation="process")
    worker.register_handler(queue.name, handler, retry=retry)
    with start_worker(worker):
        dead_letter = wait_for_dead_letter(queue)
    assert dead_letter.attempt == attempt
    assert all(text in dead_letter.last_error for text in texts), dead_letter.last_error


def test_timeout_kills_only_the_process(client, create_queue, tmp_path, monkeypatch):
    stuck_queue, other_queue, path = create_queue(), create_queue(), tmp_path / "lock"
    has_started = path.with_suffix(".started").exists
    timer_type = wayline._task_timer.TaskTimer
    get_remaining = timer_type._get_remaining  # The timeout counts from the start of the work.
    monkeypatch.setattr(
        timer_type, "_get_remaining", lambda timer: get_remaining(timer) if has_started() else 1
    )
    stuck_queue.enqueue(bytes(path), key="session")
    worker = wayline.Worker(client, isolation="process")
    worker.register_handler(
        stuck_queue.name,
        process_handlers.hold_gil_and_lock,
        task_timeout=0.1,
        retry=RetryPolicy(max_attempts=1),
    )
    worker.register_handler(other_queue.name, process_handlers.count_attempts)
    with start_worker(worker):
        assert wait_for_dead_letter(stuck_queue).last_error.startswith("TimeoutError")
        assert is_lock_free(path)
        other_queue.enqueue(b"", key=(key := secrets.token_hex()))
        wait_until(lambda: client.get_queue(key).dequeue(wait=1), timeout=TIMEOUT)


@pytest.mark.parametrize(
    ("signal_number", "key_prefix", "isolation"),
    [
        (signal.SIGKILL, "", "process"),
        (signal.SIGSTOP, "", "process"),
        (signal.SIGKILL, "session", "process"),
        (signal.SIGKILL, "session", "thread"),
    ],
)
def test_process_ends_before_its_key_is_free(
    cluster, create_queue, tmp_path, signal_number, key_prefix, isolation
):
    queue, path = create_queue(), tmp_path / "lock"
    queue.enqueue(bytes(path), key=key_prefix + secrets.token_hex())
    source = (
        "import process_handlers, wayline\n"
        f"worker = wayline.Worker(wayline.Client(), isolation={isolation!r})\n"
        "handler = process_handlers.hold_gil_and_lock\n"
        f"worker.register_handler({queue.name!r}, handler, visibility=5)\n"
        "worker.run()"
    )
    environment = create_environment(
        WAYLINE_ENDPOINTS=",".join(cluster.endpoints),
        PYTHONPATH=f"{REPOSITORY}/clients/python/src:{Path(__file__).parent}",
    )
    with subprocess.Popen([sys.executable, "-c", source], env=environment) as worker:
        try:
            wait_until(path.with_suffix(".started").exists, timeout=TIMEOUT)
            worker.send_signal(signal_number)
            with queue.receive_task(wait=TIMEOUT):
                assert is_lock_free(path)
        finally:
            worker.kill()
            path.unlink(missing_ok=True)  # It ends the subprocess.


@pytest.mark.parametrize("body", [b"return", b"exit", b"write"])
def test_fork_of_a_process_does_not_act_on_the_task(client, create_queue, body):
    queue, keys = create_queue(), [secrets.token_hex() for _ in range(3)]
    queue.enqueue_batch([wayline.NewMessage(body, key=key) for key in keys])
    worker = wayline.Worker(client, isolation="process")
    retry = RetryPolicy(max_attempts=1)
    worker.register_handler(queue.name, process_handlers.fork_and_return_key, retry=retry)

    def is_drained():
        status = queue.get_status()
        return status.ready_count + status.in_flight_count == 0

    with start_worker(worker):
        wait_until(is_drained, timeout=TIMEOUT)
    assert [getattr(client.read_state(key), "data", b"").decode() for key in keys] == keys


def test_process_finishes_after_a_signal_to_all_processes(client, create_queue, tmp_path):
    queue, key, path = create_queue(), secrets.token_hex(), tmp_path / "finish"
    queue.enqueue(bytes(path), key=key)
    worker = wayline.Worker(client, isolation="process")
    worker.register_handler(queue.name, process_handlers.wait_for_file)
    id_path = path.with_suffix(".started")
    with start_worker(worker):
        wait_until(lambda: id_path.exists() and id_path.read_text(), timeout=TIMEOUT)
        os.kill(int(id_path.read_text()), signal.SIGTERM)
        path.touch()
        wait_until(lambda: client.read_state(key), timeout=TIMEOUT)
    assert client.read_state(key).data == b"1"


def test_thread_that_waits_for_a_loss_blocks_no_call(client, create_queue):
    queue, key = create_queue(), secrets.token_hex()
    queue.enqueue(b"", key=key)
    worker = wayline.Worker(client, isolation="process", grace_period=0)
    worker.register_handler(queue.name, process_handlers.watch_lease)
    with start_worker(worker):
        wait_until(lambda: client.read_state(key), timeout=TIMEOUT)
