import pickle
import random
import select
import socket
import time
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from fake_cluster import DISCONNECT, FREEZE, Reply, create_failure
from support import wait_until

import wayline
from wayline import _caller

ENQUEUED = {"message_ids": ["m1"]}


class VirtualClock:
    """Replaces the `time` module of the retry loop: only sleeping advances it."""

    def __init__(self):
        self.now = 0.0
        self.pause = 0
        self.delays = []

    def monotonic(self):
        return self.now

    def sleep(self, delay):
        self.delays.append(delay)
        self.now += delay + self.pause


@pytest.fixture
def clock(monkeypatch):
    clock = VirtualClock()
    monkeypatch.setattr(_caller, "time", clock)
    monkeypatch.setattr(_caller, "read_clock", clock.monotonic)
    monkeypatch.setattr(wayline._transport, "read_clock", clock.monotonic)
    return clock


@pytest.fixture
def queue(clock, fake):
    with wayline.Client(fake.endpoints) as client:
        yield client.get_queue("jobs")


@pytest.mark.parametrize(
    "first_reply",
    [
        DISCONNECT,
        FREEZE,
        create_failure("UNAVAILABLE"),
        create_failure("OVERLOADED"),
        create_failure("OUTCOME_UNKNOWN"),
        Reply(b"<html>Bad Gateway</html>", status=502),
        Reply(b"<html>Request Timeout</html>", status=408),
        Reply(b"<html>Not Found</html>", status=404),
        Reply(b'{"message_', headers={"Content-Length": 99}, closes_connection=True),
    ],
)
def test_retry_goes_to_another_server_with_the_same_request_id(fake, queue, first_reply):
    fake.set_replies("enqueue", first_reply, ENQUEUED)
    assert queue.enqueue(b"x") == "m1"
    queue.enqueue(b"x")
    first, retry, next_call = fake.requests["enqueue"]
    assert first.port != retry.port == next_call.port
    assert first.fields["first_attempt"] is True
    assert retry.fields == {**first.fields, "first_attempt": False}
    assert next_call.fields["request_id"] != first.fields["request_id"]


@pytest.mark.parametrize("first_reply", [DISCONNECT, create_failure("OUTCOME_UNKNOWN")])
@pytest.mark.parametrize(
    ("later_code", "expected_type"),
    [
        ("UNAVAILABLE", wayline.OutcomeUnknownError),
        ("OVERLOADED", wayline.OutcomeUnknownError),
        ("UNAUTHENTICATED", wayline.OutcomeUnknownError),
        ("DATA_CORRUPTED", wayline.OutcomeUnknownError),
        ("INVALID_ARGUMENT", wayline.OutcomeUnknownError),
        ("TOO_LARGE", wayline.OutcomeUnknownError),
        ("FENCED", wayline.LeaseLostError),
        ("VERSION_MISMATCH", wayline.VersionMismatchError),
    ],
)
def test_only_a_recorded_refusal_settles_an_unknown_outcome(
    fake, queue, first_reply, later_code, expected_type
):
    fake.set_replies("enqueue", first_reply, create_failure(later_code))
    with pytest.raises(expected_type):
        queue.enqueue(b"x")


@pytest.mark.parametrize("status", [304, 400, 401, 404, 408, 413, 429])
def test_refusal_of_a_proxy_leaves_the_outcome_unknown(fake, queue, status):
    fake.set_replies("enqueue", Reply(b"", status=status), create_failure("UNAUTHENTICATED"))
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"x")


def test_refused_attempts_are_reported_as_not_applied(fake, queue):
    fake.set_replies("enqueue", create_failure("UNAVAILABLE"))
    with pytest.raises(wayline.UnavailableError):
        queue.enqueue(b"x")


def test_refused_connections_are_reported_as_not_applied(clock):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused.getsockname()[1]}"
        with pytest.raises(wayline.UnavailableError, match=address):
            wayline.Client(address).get_queue("jobs").enqueue(b"x")


def test_retry_waits_only_for_the_rest_of_its_wait(fake, clock):
    def disconnect_late():
        clock.now += 8
        return DISCONNECT

    fake.set_replies("acquire", disconnect_late, {"token": "7", "valid_for_ms": 30_000})
    with wayline.Client(fake.endpoints, timeout=5) as client:
        request = _caller.Request("POST", "/v1/leases/acquire", {"wait_ms": 10_000})
        client._caller.call_json(request)
    first_wait_ms, retry_wait_ms = fake.get_values("acquire", "wait_ms")
    assert first_wait_ms == 10_000
    assert 1900 < retry_wait_ms <= 2000


def test_read_is_never_unknown(fake, queue):
    fake.set_replies("jobs", DISCONNECT)
    with pytest.raises(wayline.UnavailableError):
        queue.get_status()


def test_final_refusal_is_not_retried(fake, queue):
    fake.set_replies("enqueue", create_failure("INVALID_ARGUMENT"))
    with pytest.raises(wayline.InvalidRequestError):
        queue.enqueue(b"x")
    assert len(fake.requests["enqueue"]) == 1


def test_request_id_of_the_application_may_have_been_sent_before(fake, queue):
    fake.set_replies("enqueue", create_failure("UNAVAILABLE"))
    with pytest.raises(wayline.OutcomeUnknownError, match="nightly-1"):
        queue.enqueue(b"x", request_id="nightly-1")
    assert set(fake.get_values("enqueue", "first_attempt")) == {False}


def test_unknown_outcome_is_retried_for_half_of_the_deduplication_window(fake, clock):
    fake.set_replies("enqueue", DISCONNECT, create_failure("UNAVAILABLE"))
    with pytest.raises(wayline.OutcomeUnknownError):
        wayline.Client(fake.endpoints, timeout=3600).get_queue("jobs").enqueue(b"x")
    assert 140 < clock.now <= 150


def test_paused_process_does_not_retry_after_its_timeout(fake, queue, clock):
    clock.pause = 100
    fake.set_replies("enqueue", DISCONNECT, ENQUEUED)
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"x")
    assert len(fake.requests["enqueue"]) == 1


def test_slow_retry_of_an_upload_is_abandoned_inside_the_window(fake, queue, clock):
    class SlowBody:
        size = 4

        def read_chunks(self):
            for _ in range(self.size):
                clock.now += 100 if fake.requests["state"] else 0
                yield b"x"

    fake.set_replies("state", DISCONNECT, {"version": "2"})
    with pytest.raises(wayline.OutcomeUnknownError, match="deduplication window"):
        queue._caller.call_json(_caller.Request("PUT", "/v1/state", body=SlowBody()))


def test_refusal_after_the_deduplication_window_settles_nothing(fake, queue, clock):
    def refuse_late():
        clock.now += 400
        return create_failure("FENCED")

    fake.set_replies("enqueue", DISCONNECT, refuse_late)
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"x")


def test_retry_after_is_a_minimum_and_jitter_ignores_the_global_seed(fake, queue, clock):
    for _ in range(20):
        random.seed(0)
        fake.set_replies("enqueue", create_failure("OVERLOADED", retry_after_ms=500), ENQUEUED)
        queue.enqueue(b"x")
    assert min(clock.delays) >= 0.5
    assert len(set(clock.delays)) == 20


def test_retry_budget_limits_the_retries_of_concurrent_calls(fake):
    call_count = 100
    fake.set_replies("enqueue", create_failure("UNAVAILABLE"))
    started_at = time.monotonic()
    with (
        wayline.Client(fake.endpoints, timeout=2) as client,
        ThreadPoolExecutor(call_count) as pool,
    ):
        calls = [pool.submit(client.get_queue("jobs").enqueue, b"x") for _ in range(call_count)]
    assert all(isinstance(call.exception(), wayline.WaylineError) for call in calls)
    retry_count = fake.get_values("enqueue", "first_attempt").count(False)
    assert 0 < retry_count <= 100 + call_count / 10 + 10 * (time.monotonic() - started_at)


def test_renewals_are_retried_outside_the_budget(fake, fake_client, monkeypatch):
    monkeypatch.setattr(fake_client._caller._budget, "take_token", lambda: False)
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 20_000})
    fake.set_replies("renew", create_failure("OVERLOADED"), {"valid_for_ms": 30_000})
    with fake_client.lease("key"):
        wait_until(lambda: False in fake.get_values("renew", "first_attempt"))


def test_successful_retry_refills_the_retry_budget(fake, monkeypatch):
    monkeypatch.setattr("wayline._caller.RetryBudget.CAPACITY", 1.0)
    monkeypatch.setattr("wayline._caller.RetryBudget.TOKENS_PER_SECOND", 0.0)
    with wayline.Client(fake.endpoints, timeout=5) as client:
        for _ in range(3):
            fake.set_replies("enqueue", create_failure("UNAVAILABLE"), ENQUEUED)
            client.get_queue("jobs").enqueue(b"x")
    assert fake.get_values("enqueue", "first_attempt") == [True, False] * 3


def test_connection_is_reused_after_a_refusal(fake, queue):
    fake.set_replies("enqueue", create_failure("FENCED"), ENQUEUED)
    with pytest.raises(wayline.LeaseLostError):
        queue.enqueue(b"x")
    queue.enqueue(b"x")
    assert len({request.client_port for request in fake.requests["enqueue"]}) == 1


def test_connection_that_the_server_closed_is_not_used(fake, queue):
    fake.set_replies("enqueue", Reply(ENQUEUED, closes_connection=True))
    queue.enqueue(b"x")
    (connection,) = queue._caller._choose_endpoint()._idle_connections
    select.select([connection.sock], [], [], 60)
    queue.enqueue(b"x")
    assert fake.get_values("enqueue", "first_attempt") == [True, True]


def test_error_survives_pickling():
    error = pickle.loads(pickle.dumps(wayline.LeaseLostError("text", "FENCED")))
    assert (type(error), error.code, str(error)) == (
        wayline.LeaseLostError,
        "FENCED",
        "FENCED: text",
    )


def refuse_certificates(monkeypatch, client, is_refused):
    """Fails the certificate check of each attempt for which `is_refused()` is true."""
    (endpoint,) = client._caller._endpoints
    send_request = endpoint.send_request

    def send_or_refuse(*arguments):
        if is_refused():
            error = wayline.AccessDeniedError("verify failed", "CERTIFICATE_REFUSED")
            raise wayline._transport.AttemptError(error)
        return send_request(*arguments)

    monkeypatch.setattr(endpoint, "send_request", send_or_refuse)


def test_certificate_of_the_last_attempts_does_not_turn_an_outage_into_a_refusal(
    clock, fake, monkeypatch
):
    fake.set_replies("leases", create_failure("UNAVAILABLE"))
    with wayline.Client(fake.endpoints[:1], timeout=30) as client:
        refuse_certificates(monkeypatch, client, lambda: clock.now > 27)
        monkeypatch.setattr(_caller.jitter, "uniform", lambda low, high: high)
        with pytest.raises(wayline.UnavailableError, match="verify failed"):
            client.get_lease("key")
        with pytest.raises(wayline.AccessDeniedError):
            client.get_lease("key")


def test_call_with_one_attempt_does_not_take_one_certificate_for_all(clock, fake, monkeypatch):
    with wayline.Client(fake.endpoints[:1], timeout=30) as client:
        client.get_lease("key")
        refuse_certificates(monkeypatch, client, lambda: True)
        monkeypatch.setattr(client._caller._budget, "take_token", lambda: False)
        with pytest.raises(wayline.UnavailableError):
            client.get_lease("key")


def test_new_client_reports_a_wrong_authority_before_its_timeout(clock, fake, monkeypatch):
    with wayline.Client(fake.endpoints[:1], timeout=30) as client:
        refuse_certificates(monkeypatch, client, lambda: True)
        with pytest.raises(wayline.AccessDeniedError):
            client.get_lease("key")
    assert clock.now < 2


def test_new_client_reports_a_wrong_authority_without_a_retry_budget(clock, fake, monkeypatch):
    with wayline.Client(fake.endpoints[:1], timeout=30) as client:
        refuse_certificates(monkeypatch, client, lambda: True)
        monkeypatch.setattr(client._caller._budget, "take_token", lambda: False)
        with pytest.raises(wayline.AccessDeniedError):
            client.get_lease("key")
    assert clock.now < 2


def test_dequeue_that_is_refused_through_a_proxy_ends_at_its_timeout(clock, fake):
    refusal = create_failure("UNAVAILABLE")
    refusal.headers["Connection"] = "keep-alive"
    fake.set_replies("dequeue", refusal)
    with (
        wayline.Client(fake.endpoints, timeout=3) as client,
        pytest.raises(wayline.OutcomeUnknownError),
    ):
        client.get_queue("jobs").dequeue(wait=0)
    assert clock.now <= 3


@pytest.mark.parametrize("first_call", ["get_lease", "read_state", None])
def test_certificate_of_one_server_behind_a_load_balancer_is_not_final(
    fake, monkeypatch, first_call
):
    def refuse_certificate_once(*arguments):
        monkeypatch.undo()
        error = wayline.AccessDeniedError("verify failed", "CERTIFICATE_REFUSED")
        raise wayline._transport.AttemptError(error)

    fake.set_replies("leases", {})
    with wayline.Client(fake.endpoints[:1]) as client:
        if first_call:
            fake.set_replies("state", create_failure("NOT_FOUND"))
            getattr(client, first_call)("key")
        monkeypatch.setattr(client._caller._endpoints[0], "send_request", refuse_certificate_once)
        client.get_lease("key")


def test_certificate_of_one_server_does_not_turn_an_outage_into_a_refusal(fake, monkeypatch):
    def refuse_certificate(*arguments):
        error = wayline.AccessDeniedError("verify failed", "CERTIFICATE_REFUSED")
        raise wayline._transport.AttemptError(error)

    fake.set_replies("leases", create_failure("UNAVAILABLE"))
    with wayline.Client(fake.endpoints, timeout=1) as client:
        monkeypatch.setattr(client._caller._endpoints[1], "send_request", refuse_certificate)
        with pytest.raises(wayline.UnavailableError):
            client.get_lease("key")


def test_head_and_body_of_a_small_request_are_sent_together(fake, fake_client, monkeypatch):
    sent_parts = []
    original_send = socket.socket.send

    def record_send(self, data):
        sent_parts.append(bytes(data))
        return original_send(self, data)

    monkeypatch.setattr(socket.socket, "send", record_send)
    fake.set_replies("purge", {"message_count": 1})
    fake_client.get_queue("jobs").purge()

    assert any(part.startswith(b"POST ") and part.endswith(b"}") for part in sent_parts)


@pytest.mark.parametrize(
    ("first_reply", "waited", "min_delay", "max_delay"),
    [
        (DISCONNECT, 1, 1, 3.1),
        (create_failure("UNAVAILABLE"), 1, 1, 3.1),
        (DISCONNECT, 0.01, 0, 0.2),
        (create_failure("OVERLOADED"), 1, 0, 0.1),
    ],
)
def test_idle_consumer_of_a_lost_server_reconnects_late(
    fake, queue, clock, monkeypatch, first_reply, waited, min_delay, max_delay
):
    send_request = wayline._transport.Endpoint.send_request

    def wait_and_send(endpoint, method, target, headers, chunks, timeout):
        if target.endswith("/dequeue"):
            clock.now += waited
        return send_request(endpoint, method, target, headers, chunks, 30)

    monkeypatch.setattr(wayline._transport.Endpoint, "send_request", wait_and_send)
    fake.set_replies("dequeue", first_reply, {})

    queue._caller.call_json(_caller.Request("POST", "/dequeue", {"wait_ms": 10_000}))

    assert min_delay <= sum(clock.delays) <= max_delay


@pytest.mark.parametrize(("latency", "expected_timeout"), [(0.1, 1), (0.5, 2), (2, 3)])
def test_ack_leaves_a_frozen_server_early_once(
    fake, queue, clock, monkeypatch, latency, expected_timeout
):
    timeouts = []
    send_request = wayline._transport.Endpoint.send_request

    def record_timeout(endpoint, method, target, headers, chunks, timeout):
        if target.endswith("/ack"):
            timeouts.append(timeout)
            clock.now += latency
        # The fake's latency depends on the machine's load.
        return send_request(endpoint, method, target, headers, chunks, 30)

    def send_ack(*replies):
        fake.set_replies("ack", *replies, {})
        timeouts.clear()
        queue._caller.call_json(_caller.Request("POST", "/ack", is_resumable=True))
        return timeouts[0]

    monkeypatch.setattr(wayline._transport.Endpoint, "send_request", record_timeout)
    assert send_ack() == 3
    for _ in range(5):
        send_ack()

    assert send_ack(DISCONNECT) == pytest.approx(expected_timeout)
    assert send_ack() == 3


def test_connection_is_reused_without_select_poll(fake, fake_client, monkeypatch):
    monkeypatch.setattr(wayline._transport, "select", types.SimpleNamespace(select=select.select))
    fake.set_replies("enqueue", {"message_ids": ["m1"]})
    for _ in range(2):
        fake_client.get_queue("jobs").enqueue(b"")
    assert len({request.client_port for request in fake.requests["enqueue"]}) == 1
