"""What ends a long wait or a long upload."""

import threading

import pytest
from fake_cluster import create_failure

import wayline
from wayline import _protocol

GRANT = {"token": "7", "valid_for_ms": 30_000}
DELIVERY = {**GRANT, "message_id": "m1", "receipt": "r1", "attempt": 1, "key": "key"}


@pytest.fixture
def client(fake, monkeypatch):
    """Each call of a wait ends after a few attempts."""
    monkeypatch.setattr(_protocol, "MAX_POLL_DURATION", 0.05)
    with wayline.Client(fake.endpoints, timeout=0.3, resume_timeout=0) as client:
        yield client


@pytest.mark.parametrize("code", ["UNAVAILABLE", "OUTCOME_UNKNOWN"])
def test_long_waits_outlast_a_failed_call(fake, client, code):
    failure = create_failure(code, retry_after_ms=400)
    fake.set_replies("acquire", failure, failure, GRANT)
    fake.set_replies("dequeue", failure, failure, {"messages": [DELIVERY]})
    fake.set_replies("state", failure, failure, create_failure("NOT_FOUND"))

    with client.lease("key") as lease:
        assert lease.token == 7
    assert [message.receipt for message in client.get_queue("jobs").dequeue(wait=600)] == ["r1"]
    assert client.wait_for_state("key", wait=600) is None


def test_end_of_a_long_wait_does_not_settle_an_earlier_call(fake, client):
    failure = create_failure("OUTCOME_UNKNOWN", retry_after_ms=400)
    fake.set_replies("acquire", failure, create_failure("LEASE_HELD"))
    fake.set_replies("dequeue", failure, {})

    with pytest.raises(wayline.OutcomeUnknownError):
        client.lease("key", wait=2)
    with pytest.raises(wayline.OutcomeUnknownError):
        client.get_queue("jobs").dequeue(wait=2)


@pytest.mark.parametrize("retry_after_ms", [0, 400], ids=["same_call", "earlier_call"])
def test_permanent_failure_after_an_unknown_attempt_ends_a_wait(fake, client, retry_after_ms):
    failures = create_failure("OUTCOME_UNKNOWN", retry_after_ms), create_failure("UNAUTHENTICATED")
    fake.set_replies("acquire", *failures)

    with pytest.raises(wayline.OutcomeUnknownError):
        client.lease("key")


def return_checkpoint(_task):
    return wayline.Completion(bytes(1 << 20))


def complete_or_nack(task):
    try:
        task.complete(bytes(1 << 20))
    except Exception:
        task.nack()


@pytest.mark.parametrize("handler", [return_checkpoint, complete_or_nack])
def test_grace_period_ends_the_upload_of_a_checkpoint(fake, fake_client, handler):
    stop = threading.Event()
    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    # The first retry precedes the handler's interrupt, and the second follows it.
    refusals = [create_failure("OVERLOADED", retry_after_ms=delay) for delay in (0, 2000)]
    fake.set_replies("state", lambda: stop.set() or refusals[0], refusals[1], {"staged_state": "s"})

    fake_client.get_queue("jobs").run_worker(handler, stop=stop, grace_period=0)

    assert fake.get_values("nack", "refund_attempt") == [True]
    assert not fake.requests["complete"]
