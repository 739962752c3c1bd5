"""The servers refuse every extension until `end_outage`."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from fake_cluster import DISCONNECT, create_failure
from support import wait_until

import wayline

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 30_000, "key": "key"}
UNAVAILABLE = create_failure("UNAVAILABLE")
EXTENDED = {"results": [{"ok": True, "valid_for_ms": 30_000}]}


@pytest.fixture
def queue(fake, fake_client):
    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    fake.set_replies("extend", UNAVAILABLE)
    fake.set_replies("state", {"version": "1"})
    return fake_client.get_queue("jobs")


def end_outage(fake):
    fake.set_replies("extend", EXTENDED)


def test_calls_wait_until_a_renewal_resumes_the_lease(fake, queue, suspend_machine):
    task = queue.receive_task()
    suspend_machine(60)
    with ThreadPoolExecutor() as pool:
        check, write = pool.submit(task.check_valid), pool.submit(task.write_state, b"x")
        wait_until(lambda: len(fake.requests["extend"]) >= 3)
        had_acted = check.done() or bool(fake.requests["state"])
        end_outage(fake)
    assert not had_acted
    assert (check.result(), write.result(), task.is_valid) == (None, 1, True)


@pytest.mark.parametrize(
    ("observe_before", "observe_after"),
    [
        (lambda task: task.remaining, id),
        (lambda task: task.add_loss_callback(int), id),
        (id, lambda task: task.is_valid),
        (id, lambda task: task.remaining),
        (id, lambda task: task.wait_for_loss(0)),
    ],
)
def test_handler_that_may_have_seen_the_lapse_is_refunded_and_not_completed(
    fake, queue, suspend_machine, observe_before, observe_after
):
    stop = threading.Event()

    def handle_task(task):
        stop.set()
        observe_before(task)
        suspend_machine(60)
        observe_after(task)
        end_outage(fake)

    queue.run_worker(handle_task, stop=stop)
    assert not fake.requests["complete"]
    wait_until(lambda: fake.get_values("nack", "refund_attempt") == [True])


def test_worker_completes_after_an_outage_that_exceeds_its_task_timeout(
    fake, queue, suspend_machine
):
    stop = threading.Event()

    def handle_task(task):
        stop.set()
        assert task.is_valid
        assert not task.wait_for_loss(0)
        fake.set_replies("extend", UNAVAILABLE, UNAVAILABLE, EXTENDED)
        suspend_machine(200)
        task.check_valid()
        suspend_machine(200)

    queue.run_worker(handle_task, stop=stop, task_timeout=100)
    assert len(fake.requests["complete"]) == 1
    assert not fake.requests["nack"]


def test_remaining_time_read_before_the_last_renewal_permits_suspension(
    fake, queue, suspend_machine
):
    task = queue.receive_task()
    assert task.remaining
    end_outage(fake)
    suspend_machine(15)
    wait_until(lambda: task._renewer.peek_remaining() > 15)
    suspend_machine(60)
    task.check_valid()
    assert task.is_valid


def test_renewal_without_validity_does_not_resume(fake, queue, suspend_machine):
    task = queue.receive_task()
    fake.set_replies("extend", {"results": [{"ok": True}]}, create_failure("FENCED"))
    suspend_machine(60)
    with pytest.raises(wayline.LeaseLostError, match="scripted"):
        task.check_valid()


@pytest.mark.parametrize("resume_timeout", [0, 300])
def test_resume_timeout_ends_the_suspension(fake, queue, suspend_machine, resume_timeout):
    with wayline.Client(fake.endpoints, resume_timeout=resume_timeout) as client:
        task = client.get_queue("jobs").receive_task()
        end_outage(fake)
        suspend_machine(30 + resume_timeout)
        with pytest.raises(wayline.LeaseLostError, match="no renewal"):
            task.check_valid()


def test_block_that_ends_in_an_outage_waits_for_its_lease(fake, fake_client, suspend_machine):
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 30_000})
    fake.set_replies("renew", UNAVAILABLE, {"valid_for_ms": 30_000}, create_failure("FENCED"))
    with fake_client.lease("key"):
        suspend_machine(60)
    with pytest.raises(wayline.LeaseLostError), fake_client.lease("key"):
        suspend_machine(60)
    assert len(fake.requests["release"]) == 1


def test_unknown_dequeue_and_completion_outlast_an_outage(fake, queue, suspend_machine):
    def refuse_after_outage():
        suspend_machine(280)
        return UNAVAILABLE

    fake.set_replies("dequeue", DISCONNECT, refuse_after_outage, {"messages": [DELIVERY]})
    fake.set_replies("complete", DISCONNECT, refuse_after_outage, {"version": "5"})
    assert queue.receive_task().complete() == 5
    for operation in ("dequeue", "complete"):
        assert len(set(fake.get_values(operation, "request_id"))) == 1

    fake.set_replies("dequeue", refuse_after_outage, {"messages": [DELIVERY]})
    with pytest.raises(wayline.UnavailableError):
        queue.receive_task()
