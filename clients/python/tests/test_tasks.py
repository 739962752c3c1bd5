import asyncio
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import hashlib
import io
import logging
import os
import shelve
import signal
import subprocess
import sys
import threading
import time
import types
import weakref
from concurrent.futures import Future

import pytest
from fake_cluster import DISCONNECT, Reply, create_failure
from support import wait_until

import wayline

DELIVERY = {
    "message_id": "m1",
    "receipt": "r1",
    "attempt": 4,
    "valid_for_ms": 500_000,
    "key": "key",
    "token": "7",
}
FOLLOW_UPS = [wayline.FollowUp("next", b"x")]


@pytest.fixture
def queue(fake, fake_client):
    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    return fake_client.get_queue("jobs")


def test_hint_gets_a_new_request_id_and_its_retry_keeps_the_partition(fake, queue):
    fake.set_replies("dequeue", {"hint_partition": 3}, DISCONNECT, {"messages": [DELIVERY]})
    assert [message.message_id for message in queue.dequeue()] == ["m1"]
    first_id, hinted_id, retry_id = fake.get_values("dequeue", "request_id")
    assert first_id != hinted_id == retry_id
    assert fake.get_values("dequeue", "partition") == [0, 3, 3]


def test_endless_hints_do_not_extend_the_wait(fake, queue):
    fake.set_replies("dequeue", {"hint_partition": 1})
    assert queue.dequeue() == []


@pytest.mark.parametrize("method", ["dequeue", "receive_task"])
def test_poll_without_a_wait_waits_for_a_withheld_message(fake, queue, method):
    fake.set_replies("dequeue", {"has_withheld_messages": True}, {"messages": [DELIVERY]})
    assert getattr(queue, method)()
    first_wait_ms, second_wait_ms = fake.get_values("dequeue", "wait_ms")
    assert first_wait_ms == 0 < second_wait_ms <= 1000


def test_wait_for_a_withheld_message_ends(fake, queue):
    fake.set_replies("dequeue", {"has_withheld_messages": True})
    assert queue.dequeue() == []


def test_configure_sends_only_the_given_settings(fake, queue):
    fake.set_replies("settings", {"settings": {}})
    queue.configure(max_attempts=0, ordered_by_key=False)
    assert fake.get_values("settings", "settings") == [{"max_attempts": 0, "ordered_by_key": False}]
    assert set(fake.requests) == {"time", "settings"}


def test_delivery_that_ended_in_transit_is_not_returned(fake, queue):
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "valid_for_ms": 0}]})
    fake.set_replies("extend", {"results": [{"error": create_failure("FENCED").body}]})
    assert queue.dequeue() == []
    assert queue.receive_task() is None


def test_lost_task_is_neither_completed_nor_nacked(fake, queue):
    is_received, refusal = (
        threading.Event(),
        {"results": [{"error": create_failure("FENCED").body}]},
    )
    fake.set_replies("extend", lambda: is_received.wait(60) and refusal)
    task = queue.receive_task(visibility=900)
    is_received.set()
    with pytest.raises(wayline.LeaseLostError), task:
        task.wait_for_loss(30)
    assert set(fake.requests) == {"time", "dequeue", "extend"}


def test_failed_completion_is_not_replaced_by_an_empty_one(fake, queue):
    fake.set_replies("complete", create_failure("PERMISSION_DENIED"))
    with queue.receive_task() as task, contextlib.suppress(wayline.AccessDeniedError):
        task.complete(follow_ups=FOLLOW_UPS)
    assert len(fake.requests["complete"]) == len(fake.requests["nack"]) == 1


def test_small_checkpoint_that_fails_its_checksum_completes_nothing(fake, queue):
    fake.set_replies("complete", create_failure("INVALID_ARGUMENT"))
    with pytest.raises(wayline.InvalidRequestError), queue.receive_task() as task:
        task.complete(b"abc")
    assert fake.get_values("complete", "sha256") == [hashlib.sha256(b"abc").hexdigest()]


def test_denied_read_after_a_write_does_not_return_the_inline_state(fake, queue):
    fake.set_replies("state", {"version": "1"}, create_failure("PERMISSION_DENIED"))
    with queue.receive_task() as task:
        task.write_state(b"new")
        with pytest.raises(wayline.AccessDeniedError):
            task.read_state()


def test_unknown_completion_stays_unknown(fake, queue):
    fake.set_replies(
        "complete", DISCONNECT, create_failure("UNAUTHENTICATED"), create_failure("FENCED")
    )
    with queue.receive_task() as task:
        for _ in range(2):
            with pytest.raises(wayline.OutcomeUnknownError):
                task.complete(follow_ups=FOLLOW_UPS)
        assert not task.is_valid


def test_worker_nacks_a_failed_task_with_backoff_and_continues(fake, queue, caplog):
    stop = threading.Event()

    def handle_task(task):
        if not fake.requests["nack"]:
            raise RuntimeError("disk is full")
        stop.set()

    queue.run_worker(handle_task, stop=stop)
    (delay_ms,) = fake.get_values("nack", "delay_ms")
    assert 4000 <= delay_ms <= 8000
    assert fake.get_values("complete", "receipt") == ["r1"]
    assert "disk is full" in caplog.text
    assert fake.get_values("nack", "error")[0].startswith("RuntimeError: disk is full")
    assert fake.get_values("nack", "refund_attempt") == [None]


def test_interrupted_worker_returns_its_task_at_once(fake, queue):
    def handle_task(task):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        queue.run_worker(handle_task)
    assert fake.get_values("nack", "delay_ms") == [0]
    assert fake.get_values("nack", "refund_attempt") == [True]


def test_child_that_a_handler_forks_neither_completes_nor_takes_tasks(fake, queue):
    parent_id, stop = os.getpid(), threading.Event()

    def handle_task(task):
        if os.getpid() != parent_id:
            os._exit(1)
        if child_id := os.fork():
            os.waitpid(child_id, 0)
            stop.set()

    try:
        queue.run_worker(handle_task, stop=stop)
    finally:
        if os.getpid() != parent_id:
            os._exit(0)
    assert len(fake.requests["dequeue"]) == len(fake.requests["complete"]) == 1


def test_worker_retries_outages_and_corruption_but_not_a_refused_token(fake, queue, monkeypatch):
    monkeypatch.setattr(wayline._worker, "_POLL_DURATION", 0.01)
    outage = create_failure("UNAVAILABLE", retry_after_ms=3_600_000)
    fake.set_replies(
        "dequeue", outage, create_failure("DATA_CORRUPTED"), create_failure("UNAUTHENTICATED")
    )
    with pytest.raises(wayline.AccessDeniedError):
        queue.run_worker(pytest.fail)


async def handle_asynchronously(task):
    pytest.fail("nothing awaits this coroutine")


async def generate_asynchronously(task):
    yield task


class AsynchronousHandler:
    __call__ = staticmethod(handle_asynchronously)


@pytest.mark.parametrize(
    "start_work",
    [
        handle_asynchronously,
        generate_asynchronously,
        AsynchronousHandler(),
        lambda task: (part for part in task.body),
        lambda task: map(print, task.body),
        lambda task: Future(),
        lambda task: [Future()],
        lambda task: {Future(): 1},
        lambda task: {"parts": collections.deque([Future()])},
        lambda task: {1: Future()}.values(),
        lambda task: concurrent.futures.wait([Future()], timeout=0),
        lambda task: threading.Thread(target=print),
        lambda task: functools.partial(print, task),
        lambda task: handle_asynchronously,
    ],
)
def test_handler_that_returns_unfinished_work_completes_nothing(fake, queue, start_work):
    stop = threading.Event()
    with pytest.raises(TypeError, match="does not mean that the work is done"):
        queue.run_worker(lambda task: stop.set() or start_work(task), stop=stop)
    assert not fake.requests["complete"]
    assert fake.get_values("nack", "delay_ms") == [0]


@pytest.mark.parametrize("result", [FOLLOW_UPS, tuple(FOLLOW_UPS), FOLLOW_UPS[0]])
def test_returned_follow_ups_are_enqueued(fake, queue, result):
    stop = threading.Event()
    queue.run_worker(lambda task: stop.set() or result, stop=stop)
    assert fake.get_values("complete", "follow_ups") == [[{"queue": "next", "body": "eA=="}]]


def test_handler_that_has_completed_its_task_can_return_the_version(fake, queue):
    stop = threading.Event()
    fake.set_replies("complete", {"version": "3"})
    queue.run_worker(lambda task: stop.set() or task.complete(b"state"), stop=stop)
    assert len(fake.requests["complete"]) == 1
    assert not fake.requests["nack"]


def test_handler_can_return_a_cyclic_container(fake, queue):
    stop, result = threading.Event(), {"name": "text"}
    result["parent"] = [result]
    queue.run_worker(lambda task: stop.set() or result, stop=stop)
    assert len(fake.requests["complete"]) == 1


def return_failed_future():
    future = Future()
    future.set_exception(OSError("disk is full"))
    return future


def return_closed_shelf():
    with shelve.Shelf({}) as shelf:
        return shelf


@pytest.mark.parametrize(
    "create_result",
    [return_closed_shelf, lambda: {return_failed_future(): 1}, lambda: {"format": [str.upper]}],
)
def test_mapping_without_running_work_completes_the_task(fake, queue, create_result):
    stop = threading.Event()
    queue.run_worker(lambda task: stop.set() or create_result(), stop=stop)
    assert len(fake.requests["complete"]) == 1


@dataclasses.dataclass(slots=True)
class ImportResult:
    follow_ups: object


class LazyReport:
    """Refers to the task and to an iterator, and fails if any of its code runs."""

    def __init__(self, task):
        self.task, self.lines, self.owner = task, iter("ab"), self

    def __getattr__(self, name):
        raise AssertionError(f"the worker read {name}")


def test_object_without_follow_ups_completes_the_task(fake, queue):
    stop = threading.Event()
    queue.run_worker(lambda task: stop.set() or ImportResult(LazyReport(task)), stop=stop)
    assert len(fake.requests["complete"]) == 1


@pytest.mark.parametrize(
    "result",
    [
        ImportResult(FOLLOW_UPS),
        ImportResult(each for each in FOLLOW_UPS),
        types.SimpleNamespace(parts=[ImportResult(wayline.Completion())]),
        types.MappingProxyType({"next": FOLLOW_UPS}),
        collections.UserDict(next=FOLLOW_UPS),
        {"next": FOLLOW_UPS[0]}.items(),
        {"follow_ups": FOLLOW_UPS},
        {"follow_ups": iter(FOLLOW_UPS)},
        [*FOLLOW_UPS, None],
        [wayline.Completion()],
        (b"state", FOLLOW_UPS),
    ],
)
def test_result_that_would_drop_follow_ups_fails_the_attempt(fake, queue, result):
    stop = threading.Event()
    queue.run_worker(lambda task: stop.set() or result, stop=stop)
    assert not fake.requests["complete"]
    (nack,) = fake.requests["nack"]
    assert nack.fields["error"].startswith("TypeError: handler returned")
    assert "refund_attempt" not in nack.fields


def test_backoff_omits_uncounted_attempts(fake, queue):
    fake.set_replies(
        "dequeue", {"messages": [{**DELIVERY, "attempt": 12, "uncounted_attempts": 10}]}
    )
    queue.receive_task().nack()
    assert 1000 <= fake.get_values("nack", "delay_ms")[0] <= 2000


class BaseExceptionGroup(Exception):  # noqa: N818 (Python 3.10 has none.)
    exceptions = (OSError("first member"), KeyError("root cause"))


def raise_chain(depth):
    try:
        raise_chain(depth - 1) if depth else {}["root cause"]
    except Exception as error:
        raise RuntimeError("long text " * 1000) from error


def raise_in_except_block():
    try:
        raise KeyError("root cause")
    except KeyError:
        raise RuntimeError("the rollback failed")  # noqa: B904


def raise_group():
    raise BaseExceptionGroup("2 tasks failed")


def run_failing_command():
    script = "seq 10000 >&2; echo root $0 >&2; exit 3"
    subprocess.run(["sh", "-c", script, "cause"], check=True, capture_output=True)


@pytest.mark.parametrize(
    "fail", [lambda: raise_chain(30), raise_in_except_block, raise_group, run_failing_command]
)
def test_stored_error_has_the_root_cause(fake, queue, fail):
    stop = threading.Event()
    queue.run_worker(lambda task: stop.set() or fail(), stop=stop)
    assert "root cause" in fake.get_values("nack", "error")[0]


def test_denied_completion_through_a_proxy_uses_its_attempt(fake, queue):
    refusal = create_failure("PERMISSION_DENIED")
    refusal.headers["Connection"] = "keep-alive"
    fake.set_replies("complete", refusal)
    fake.set_replies("dequeue", {"messages": [DELIVERY]}, refusal)
    with pytest.raises(wayline.AccessDeniedError) as failure:
        queue.run_worker(lambda task: FOLLOW_UPS)
    assert isinstance(failure.value, wayline.OutcomeUnknownError)
    assert failure.value.code == "PERMISSION_DENIED"
    assert fake.get_values("nack", "refund_attempt") == [None]


def raise_cancellation():
    raise asyncio.CancelledError


@pytest.mark.parametrize("fail", [return_failed_future, raise_cancellation, sys.exit])
def test_failure_of_any_type_returns_the_task_and_keeps_the_worker(fake, queue, fail):
    stop = threading.Event()
    queue.run_worker(lambda task: stop.set() if fake.requests["nack"] else fail(), stop=stop)
    assert fake.get_values("nack", "delay_ms")[0] >= 4000
    assert len(fake.requests["complete"]) == 1


def unregister_and_exit(*arguments):
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    sys.exit()


@pytest.mark.parametrize("handle_signal", [lambda number, frame: sys.exit(), unregister_and_exit])
def test_exit_from_a_signal_handler_ends_the_worker(fake, queue, handle_signal):
    previous_handler = signal.signal(signal.SIGUSR1, handle_signal)
    try:
        with pytest.raises(SystemExit):
            queue.run_worker(lambda task: signal.raise_signal(signal.SIGUSR1))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert fake.get_values("nack", "delay_ms") == [0]


def test_ack_waits_only_after_a_message_that_came_quickly(fake, queue):
    stop = threading.Event()
    body = {"messages": [{**DELIVERY, "key": ""}]}
    fake.set_replies("dequeue", Reply(body=body, delay=1.0), body)
    fake.set_replies("ack", {"results": [{"ok": True}]})

    def handle_message(task):
        # A busy machine can delay any one poll.
        if any(waits := fake.get_values("ack", "wait_ms")) or len(waits) == 20:
            stop.set()

    queue.run_worker(handle_message, stop=stop)
    waits = fake.get_values("ack", "wait_ms")
    assert waits[0] is None
    assert 1000 in waits


def test_worker_takes_next_tasks_and_hints_with_completions_until_it_stops(fake, queue):
    stop = threading.Event()
    message = {**DELIVERY, "receipt": "r2", "key": ""}
    fake.set_replies("complete", {"next": {"messages": [message]}}, {})
    fake.set_replies("ack", {"results": [{"ok": True}], "next": {"hint_partition": 5}})

    def handle_task(task):
        if fake.requests["ack"]:
            stop.set()
        return wayline.Completion(b"abc", follow_ups=FOLLOW_UPS) if task.key else None

    queue.run_worker(handle_task, visibility=600, stop=stop)
    first_next, last_next = fake.get_values("complete", "next")
    assert (first_next["visibility_ms"], last_next) == (600_000, None)
    assert fake.get_values("complete", "state") == ["YWJj", "YWJj"]
    assert fake.get_values("ack", "receipts") == [["r2"]]
    assert fake.get_values("dequeue", "partition") == [0, 5]


def test_deliveries_expire_while_the_machine_is_suspended(fake, queue, suspend_machine):
    (message,), task = queue.dequeue(), queue.receive_task()
    is_lost = threading.Event()
    task.add_loss_callback(is_lost.set)
    suspend_machine(500)
    assert not message.is_valid
    assert is_lost.wait(60)
    with pytest.raises(wayline.LeaseLostError):
        task.complete()


def test_error_is_truncated_to_whole_characters(fake, queue):
    queue.receive_task().nack(error="\ud800x" + "€" * 2000)
    assert fake.get_values("nack", "error") == ["?x" + "€" * 1364]


def test_worker_pauses_while_distinct_messages_keep_failing(fake, queue, monkeypatch):
    pauses = []
    monkeypatch.setattr(wayline._worker.WorkerGroup, "pause_loop", staticmethod(pauses.append))
    message_ids = [*["repeated"] * 5, "succeeds", *"abcdefghijk", "succeeds", "a"]
    deliveries = [{"messages": [{**DELIVERY, "message_id": name}]} for name in message_ids]
    fake.set_replies("dequeue", *deliveries, create_failure("UNAUTHENTICATED"))
    with pytest.raises(wayline.AccessDeniedError):
        queue.run_worker(lambda task: task.message_id == "succeeds" or sys.exit())
    for pause, limit in zip(pauses, [0.5, 1, 2, 4, 8, 16, 32, 32, 32], strict=True):
        assert limit / 2 <= pause <= limit


def test_cancelled_tasks_do_not_pause_the_worker(fake, queue, monkeypatch):
    pauses = []
    monkeypatch.setattr(wayline._worker.WorkerGroup, "pause_loop", staticmethod(pauses.append))
    deliveries = [{"messages": [{**DELIVERY, "message_id": name}]} for name in "abcd"]
    fake.set_replies("dequeue", *deliveries, create_failure("UNAUTHENTICATED"))
    fake.set_replies("state", create_failure("GROUP_CLOSED"))
    with pytest.raises(wayline.AccessDeniedError):
        queue.run_worker(lambda task: task.write_state(b""))
    assert (len(fake.requests["nack"]), pauses) == (4, [])


def test_stopped_worker_hides_a_refunded_task_from_its_open_polls(fake, queue, monkeypatch):
    monkeypatch.setattr(wayline._worker, "_POLL_DURATION", 600)
    stop = threading.Event()

    def deliver_after_stop():
        wait_until(lambda: len(fake.requests["dequeue"]) >= 2)
        stop.set()
        return {"messages": [{**DELIVERY, "valid_for_ms": 600_000}]}

    def deliver_if_refunded():
        stop.wait()
        time.sleep(1)
        return {"messages": [DELIVERY] if fake.requests["nack"] else []}

    fake.set_replies("dequeue", deliver_after_stop, deliver_if_refunded)
    queue.run_worker(print, stop=stop, concurrency=2, visibility=600)
    assert fake.get_values("nack", "refund_attempt") == [True]


@pytest.mark.parametrize("method", ["read_progress", "download_progress"])
def test_progress_is_refused_after_a_loss_during_its_read(fake, queue, tmp_path, method):
    def reply_after_loss():
        task._renewer.stop("another client has the key")
        headers = {"Wayline-Sha256": hashlib.sha256(b"other").hexdigest(), "Wayline-Version": 2}
        return Reply(b"other", headers=headers)

    state = {"version": 1, "sha256": "", "is_progress": True}
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "state": state}]})
    fake.set_replies("state", reply_after_loss)
    task = queue.receive_task()
    with pytest.raises(wayline.LeaseLostError):
        getattr(task, method)(*[tmp_path / "state"] * (method == "download_progress"))


def loop_forever():
    while True:
        with contextlib.suppress(Exception):
            time.sleep(0.01)


@pytest.mark.parametrize(("hang", "concurrency"), [(threading.Event().wait, 1), (loop_forever, 2)])
def test_task_timeout_ends_the_handler_and_fails_the_attempt(fake, queue, hang, concurrency):
    stop = threading.Event()
    fake.set_replies("dequeue", {"messages": [DELIVERY]}, {})  # A second task would be refunded.
    queue.run_worker(
        lambda task: stop.set() or hang(), stop=stop, task_timeout=0.2, concurrency=concurrency
    )
    nack = fake.requests["nack"][0].fields
    assert nack["error"].startswith("TimeoutError: the handler exceeded its task_timeout of 0.2 s")
    assert hang.__name__ in nack["error"]
    assert "refund_attempt" not in nack


def test_handler_that_goes_on_after_its_timeout_keeps_its_key(fake, queue):
    stop, nack_counts = threading.Event(), []
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "valid_for_ms": 1000}]})
    fake.set_replies("extend", {"results": [{"valid_for_ms": 1000}]})

    def ignore_interrupt(task):
        stop.set()
        try:
            time.sleep(60)
        except BaseException:
            assert not task.is_valid
            task.nack()
            wait_until(lambda: len(fake.requests["extend"]) > 6, timeout=20)
            nack_counts.append(len(fake.requests["nack"]))

    queue.run_worker(ignore_interrupt, visibility=1, stop=stop, task_timeout=0.2)
    assert nack_counts == [0]
    assert fake.get_values("nack", "error")[0].startswith("TimeoutError")
    assert not fake.requests["complete"]


@pytest.mark.parametrize("concurrency", [1, 2])
def test_timeout_that_a_finalizer_swallows_is_repeated(fake, queue, monkeypatch, concurrency):
    monkeypatch.setattr(sys, "unraisablehook", lambda report: None)
    stop = threading.Event()
    fake.set_replies("dequeue", {"messages": [DELIVERY]}, {})

    def handle_task(task):
        stop.set()
        weakref.finalize(threading.Event(), loop_forever)
        for _ in range(1000):
            time.sleep(0.01)
        results.append("not interrupted")

    results = []
    queue.run_worker(handle_task, stop=stop, task_timeout=0.2, concurrency=concurrency)
    assert not results


def test_concurrent_handlers_drain_when_one_loop_fails(fake, queue):
    barrier = threading.Barrier(3, timeout=60)
    fake.set_replies("dequeue", *[{"messages": [DELIVERY]}] * 3, create_failure("UNAUTHENTICATED"))
    with pytest.raises(wayline.AccessDeniedError):
        queue.run_worker(lambda task: time.sleep(barrier.wait() / 10), concurrency=3)
    assert len(fake.requests["complete"]) == 3


def test_task_timeout_ends_a_handler_that_has_completed_its_task(fake, queue, suspend_machine):
    stop, sleep_results = threading.Event(), []

    def handle_task(task):
        stop.set()
        task.complete()
        for _ in range(20):
            suspend_machine(400)
            time.sleep(0.3)
        sleep_results.append("not interrupted")

    queue.run_worker(handle_task, stop=stop, task_timeout=900)
    assert not sleep_results


@pytest.mark.parametrize("concurrency", [1, 2])
def test_task_timeout_leaves_no_lock_of_logging_held(fake, queue, monkeypatch, concurrency):
    monkeypatch.setattr(wayline._worker, "_POLL_DURATION", 0.05)
    stop, log_handler = threading.Event(), logging.StreamHandler(io.StringIO())
    fake.set_replies("dequeue", {"messages": [DELIVERY]}, {})

    def handle_task(task):
        stop.set()
        lock_holder.start()
        is_held.wait()
        log_handler.handle(logging.makeLogRecord({}))
        loop_forever()

    def hold_lock():
        with log_handler.lock:
            is_held.set()
            time.sleep(0.6)

    is_held, lock_holder = threading.Event(), threading.Thread(target=hold_lock)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        # A thread that starts later could get the ID of an ended one that has leaked the lock.
        pool.submit(int).result()
        queue.run_worker(handle_task, stop=stop, task_timeout=0.3, concurrency=concurrency)
        lock, log_handler.lock = log_handler.lock, None  # The shutdown of logging would wait.
        assert pool.submit(lock.acquire, timeout=20).result()


def test_message_without_a_key_has_no_state(fake, queue, tmp_path):
    fake.set_replies("dequeue", {"messages": [{**DELIVERY, "key": ""}]})
    fake.set_replies("state", create_failure("INVALID_ARGUMENT"))
    task = queue.receive_task()
    assert task.read_state() is None
    assert task.download_state(tmp_path / "state") is None


def test_unknown_staging_ends_the_extension_of_its_task(fake, queue):
    fake.set_replies("state", DISCONNECT, create_failure("UNAUTHENTICATED"))
    task = queue.receive_task()
    with pytest.raises(wayline.OutcomeUnknownError):
        task.complete(bytes(1 << 17))
    assert not task.is_valid


def test_idle_worker_polls_again_after_no_thread_could_start(fake, queue, monkeypatch):
    start_thread, stop, refusal_counts = threading.Thread.start, threading.Event(), iter(range(2))

    def start_or_refuse(thread):
        if thread.name == "wayline-call" and next(refusal_counts, None) is not None:
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_or_refuse)
    monkeypatch.setattr(wayline._worker.jitter, "uniform", min)
    threading.Thread(
        target=queue.run_worker, args=[lambda task: stop.set()], kwargs={"stop": stop}, daemon=True
    ).start()
    wait_until(lambda: fake.requests["complete"], timeout=20)


def test_next_task_is_refunded_after_an_interrupt_that_follows_its_reply(fake, queue, monkeypatch):
    def raise_interrupt(self, response):
        if response.get("messages") != [DELIVERY]:
            raise KeyboardInterrupt

    fake.set_replies("complete", {"next": {"messages": [{**DELIVERY, "receipt": "r2"}]}})
    monkeypatch.setattr(wayline._consumer.Consumer, "follow_hint", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        queue.run_worker(lambda task: None)
    wait_until(lambda: fake.get_values("nack", "receipts") == [["r2"]], timeout=20)
    assert fake.get_values("nack", "refund_attempt") == [True]


def test_polled_task_is_refunded_after_an_interrupt_before_its_block(fake, queue, monkeypatch):
    def raise_interrupt(self, task):
        raise KeyboardInterrupt

    monkeypatch.setattr(wayline._worker.WorkerLoop, "_process_task", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        queue.run_worker(lambda task: None)
    wait_until(lambda: fake.get_values("nack", "refund_attempt") == [True], timeout=20)


def test_ended_task_has_no_finalizer_that_could_swallow_an_interrupt(queue):
    task = queue.receive_task()
    task.complete()
    assert not weakref.getweakrefs(task)
