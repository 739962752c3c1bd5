"""A handler in a child process has the results that it has on a thread."""

import hashlib
import os
import signal
import threading
import urllib.error

import process_handlers
import pytest
from fake_cluster import Reply
from support import is_lock_free, start_worker, wait_until

import wayline
from wayline._protocol import encode_bytes

EMPTY_REPLY = Reply(delay=0.05)


@pytest.fixture(autouse=True)
def shorten_polls(monkeypatch):
    monkeypatch.setattr(wayline._worker, "_POLL_DURATION", 0.2)


def create_delivery(body=b"", key="k"):
    fields = {"message_id": key, "receipt": key, "key": key, "body": encode_bytes(body)}
    return {"messages": [{**fields, "attempt": 1, "valid_for_ms": 600_000}]}


def create_worker(client, handler, isolation="process", concurrency=1, **options):
    worker = wayline.Worker(client, isolation=isolation, concurrency=concurrency)
    worker.register_handler("jobs", handler, visibility=600, **options)
    return worker


@pytest.fixture
def run_task(fake, fake_client):
    """Returns the operation that has ended the task, and its fields."""

    def list_endings():
        names = "complete", "nack"
        return [(name, each.fields) for name in names for each in fake.requests[name]]

    def run_handler(handler, body=b"", client=fake_client, **options):
        fake.set_replies("dequeue", create_delivery(body), EMPTY_REPLY)
        with start_worker(create_worker(client, handler, **options)):
            wait_until(list_endings)
        [ending] = list_endings()
        return ending

    return run_handler


def test_process_is_not_reused_before_its_file_is_read(fake, fake_client, tmp_path, monkeypatch):
    has_first_returned = threading.Event()
    prepare_checkpoint = wayline.Task._prepare_checkpoint

    def prepare_after_second_task(task, state):
        if task.key == "first":
            has_first_returned.set()
            wait_until(lambda: fake.requests["complete"])
        return prepare_checkpoint(task, state)

    deliveries = [create_delivery(bytes(tmp_path), "second")]
    monkeypatch.setattr(wayline.Task, "_prepare_checkpoint", prepare_after_second_task)
    fake.set_replies(
        "dequeue",
        create_delivery(bytes(tmp_path), "first"),
        lambda: deliveries.pop() if has_first_returned.is_set() and deliveries else EMPTY_REPLY,
    )
    worker = create_worker(fake_client, process_handlers.return_scratch_file, concurrency=2)
    with start_worker(worker):
        wait_until(lambda: len(fake.requests["complete"]) == 2)
    assert fake.get_values("complete", "receipt") == ["second", "first"]
    assert fake.get_values("complete", "state") == [encode_bytes(b"second"), encode_bytes(b"first")]


def test_descriptor_path_names_the_file_of_the_child(run_task):
    _, fields = run_task(process_handlers.return_descriptor_path)
    assert fields["state"] == encode_bytes(b"from the child")


def test_interrupted_call_leaves_no_reply_and_changes_no_file(fake, run_task, tmp_path):
    def interrupt_handler():
        if not (tmp_path / "download").exists():
            os.kill(int((tmp_path / "id").read_text()), signal.SIGALRM)
            wait_until((tmp_path / "download").exists)
        headers = {"Wayline-Sha256": hashlib.sha256(b"late").hexdigest(), "Wayline-Version": 1}
        return Reply(b"late", headers=headers)

    fake.set_replies("state", interrupt_handler)
    _, fields = run_task(process_handlers.interrupt_download, bytes(tmp_path))
    assert fields["state"] == encode_bytes(repr([None, True, "the handler's own"]).encode())


@pytest.mark.parametrize("isolation", ["thread", "process"])
class TestEachIsolation:
    def test_views_are_accepted(self, run_task, isolation):
        _, fields = run_task(process_handlers.return_views, isolation=isolation)
        assert fields["follow_ups"] == [
            {"queue": "next", "body": encode_bytes(b"view"), "attributes": {"name": "value"}}
        ]

    def test_block_completes_the_task(self, run_task, isolation, caplog):
        assert run_task(process_handlers.use_task_block, isolation=isolation)[0] == "complete"
        assert not caplog.records

    @pytest.mark.parametrize(("body", "field"), [(b"", "follow_ups"), (b"state", "state")])
    def test_result_from_a_block_is_committed(self, run_task, isolation, body, field):
        _, fields = run_task(process_handlers.return_from_task_block, body, isolation=isolation)
        assert fields.get(field)

    @pytest.mark.parametrize("body", [b"", b"state", b"nested"])
    def test_result_after_a_block_is_reported(self, run_task, isolation, body, caplog):
        run_task(process_handlers.return_after_task_block, body, isolation=isolation)
        wait_until(lambda: caplog.records)
        [record] = caplog.records
        assert record.levelname == "ERROR"
        assert "follow-ups or state were dropped" in record.getMessage()

    def test_error_in_a_block_fails_the_task(self, run_task, isolation):
        _, fields = run_task(process_handlers.use_task_block, b"fail", isolation=isolation)
        assert fields["dead_letter"]
        assert "from the block" in fields["error"]

    def test_error_that_cannot_be_pickled_is_permanent(self, run_task, isolation):
        retry = wayline.RetryPolicy(permanent_errors=(urllib.error.HTTPError,))
        _, fields = run_task(process_handlers.raise_http_error, isolation=isolation, retry=retry)
        assert fields["dead_letter"]
        assert "HTTP Error 404" in fields["error"]

    @pytest.mark.parametrize("body", [b"", b"call complete"])
    def test_follow_up_gets_the_span_of_the_handler(self, fake, run_task, isolation, body):
        with wayline.Client(fake.endpoints, trace_injector=process_handlers.inject_span) as client:
            _, fields = run_task(
                process_handlers.complete_in_span, body, client, isolation=isolation
            )
        assert fields["follow_ups"][0]["attributes"] == {"traceparent": "the handler's span"}

    @pytest.mark.parametrize(
        ("handler", "exit_codes"),
        [
            (process_handlers.terminate_fork_pool, b"-15"),
            (process_handlers.terminate_forks, b"[-15, 7]"),
            (process_handlers.terminate_fork_that_misses_a_signal, b"-15"),
            (process_handlers.signal_fork, b"0"),
        ],
    )
    def test_only_terminate_ends_a_fork(self, run_task, isolation, handler, exit_codes, tmp_path):
        previous_handler = signal.signal(signal.SIGTERM, lambda *_: None)
        try:
            _, fields = run_task(handler, bytes(tmp_path), isolation=isolation)
        finally:
            signal.signal(signal.SIGTERM, previous_handler)
        assert fields["state"] == encode_bytes(exit_codes)


@pytest.mark.parametrize("body", [b"", b"call complete"])
def test_worker_calls_an_injector_that_has_no_tracer_in_the_child(fake, run_task, body):
    injector = process_handlers.inject_in_worker_process
    with wayline.Client(fake.endpoints, trace_injector=injector) as client:
        operation, fields = run_task(process_handlers.complete_in_span, body, client)
    assert operation == "complete"
    assert fields["follow_ups"][0]["attributes"] == {"traceparent": "the worker's span"}


@pytest.mark.parametrize("mode", ["session", "unmarked"])
def test_orphan_ends_before_the_nack(fake, run_task, tmp_path, mode):
    path, lock_states = tmp_path / "lock", []
    fake.set_replies("nack", lambda: lock_states.append(is_lock_free(path)) or {})
    try:
        _, fields = run_task(process_handlers.leave_orphan, f"{mode} {path}".encode())
    finally:
        path.unlink()  # It ends the orphan.
    assert fields["error"].startswith("ValueError: the step has failed")
    assert lock_states == [True]


def test_imports_precede_the_timer(fake, fake_client, tmp_path, monkeypatch):
    timers, timer_type = [], wayline._worker.TaskTimer
    monkeypatch.setattr(
        wayline._worker, "TaskTimer", lambda *args: timers.append(args) or timer_type(*args)
    )
    fake.set_replies("dequeue", create_delivery(), EMPTY_REPLY)
    with start_worker(create_worker(fake_client, process_handlers.SlowImport(tmp_path))):
        wait_until(lambda: list(tmp_path.glob("*.started")))
        timer_count = len(timers)
        (tmp_path / "finish").touch()
        wait_until(lambda: fake.requests["complete"])
    assert (timer_count, len(timers)) == (0, 1)


def test_stop_signal_during_the_imports_uses_no_attempt(fake, fake_client, tmp_path):
    fake.set_replies("dequeue", create_delivery(), EMPTY_REPLY)
    with start_worker(create_worker(fake_client, process_handlers.SlowImport(tmp_path))):
        wait_until(lambda: list(tmp_path.glob("*.started")))
        os.kill(int(next(tmp_path.glob("*.started")).stem), signal.SIGTERM)
        wait_until(lambda: fake.requests["nack"] or len(list(tmp_path.glob("*.started"))) == 2)
    assert fake.get_values("nack", "refund_attempt") == [True]
