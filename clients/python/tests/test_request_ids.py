import pytest
from fake_cluster import CLUSTER_TIME_MS, DISCONNECT, Reply, create_failure

import wayline

ENQUEUED = {"message_ids": ["m1"], "partition_count": 8}
TOO_NEW = create_failure("UNAVAILABLE", cluster_time_ms="1000")


@pytest.fixture
def queue(fake, fake_client):
    fake.set_replies("enqueue", ENQUEUED)
    return fake_client.get_queue("jobs")


def get_id_times(fake):
    return [int(request_id[4:20], 16) for request_id in fake.get_values("enqueue", "request_id")]


def test_time_is_extrapolated_for_at_most_a_minute(fake, queue, suspend_machine):
    for _ in range(3):
        queue.enqueue(b"")
        suspend_machine(31)
    first, extrapolated, resampled = get_id_times(fake)
    assert CLUSTER_TIME_MS <= first <= extrapolated - 31_000
    assert resampled < extrapolated
    assert len(fake.requests["time"]) == 2


def test_mutation_is_not_sent_without_the_time(fake, queue):
    fake.set_replies("time", DISCONNECT, create_failure("UNAVAILABLE", retry_after_ms=3_600_000))
    with pytest.raises(wayline.UnavailableError):
        queue.enqueue(b"")
    assert not fake.requests["enqueue"]


def test_id_from_the_future_is_kept_and_corrects_the_clock(fake, queue):
    fake.set_replies("enqueue", TOO_NEW, ENQUEUED)
    queue.enqueue(b"")
    queue.enqueue(b"")
    first_id, retry_id, _ = fake.get_values("enqueue", "request_id")
    assert first_id == retry_id
    assert 1000 <= get_id_times(fake)[2] < CLUSTER_TIME_MS


def test_id_from_the_future_is_replaced_in_a_renewal(fake, fake_client):
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 1})
    fake.set_replies("renew", TOO_NEW, {"valid_for_ms": 30_000})
    with fake_client.lease("key"):
        assert len(set(fake.get_values("renew", "request_id"))) == 2


def test_id_that_may_have_been_applied_is_never_replaced(fake, queue):
    fake.set_replies("enqueue", DISCONNECT, TOO_NEW, ENQUEUED)
    queue.enqueue(b"")
    assert len(set(fake.get_values("enqueue", "request_id"))) == 1


def test_id_below_the_horizon_is_unknown_and_corrects_the_clock(fake, queue):
    too_old = create_failure("OUTCOME_UNKNOWN", cluster_time_ms=str(2 * CLUSTER_TIME_MS))
    fake.set_replies("enqueue", too_old, ENQUEUED)
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"")
    queue.enqueue(b"")
    assert get_id_times(fake)[1] >= 2 * CLUSTER_TIME_MS


def test_partition_count_is_pinned_to_the_request_id(fake, fake_client, queue):
    queue.enqueue(b"")
    fake_client.get_queue("jobs").enqueue(b"")
    queue.enqueue(b"", request_id=fake.get_values("enqueue", "request_id")[0])
    queue.enqueue(b"", request_id="chosen-p3")
    assert fake.get_values("enqueue", "partition_count") == [1, 8, 1, None]


def test_refused_enqueue_keeps_its_id_because_a_proxy_may_have_sent_it_twice(fake, queue):
    first, second = (create_failure("OVERLOADED", partition_count=count) for count in (48, 96))
    fake.set_replies("enqueue", first, DISCONNECT, second, ENQUEUED)
    queue.enqueue(b"")
    assert fake.get_values("enqueue", "partition_count") == [1, 1, 1, 1]
    assert len(set(fake.get_values("enqueue", "request_id"))) == 1


@pytest.mark.parametrize(
    ("header", "assume_proxy"),
    [
        ("keep-alive", False),
        ("wayline-direct", False),
        ("keep-alive, wayline-direct", True),
        pytest.param(
            "keep-alive, wayline-direct",
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=wayline.UnavailableError,
                reason="a proxy that forwards the Connection header is undetectable",
            ),
        ),
    ],
)
def test_enqueue_is_unknown_if_only_the_retries_of_a_proxy_are_refused(fake, header, assume_proxy):
    queue = wayline.Client(fake.endpoints, assume_proxy=assume_proxy).get_queue("jobs")
    # The proxy has lost the reply of the applied copy, and passes on that of its retry.
    refusal = create_failure("UNAVAILABLE", retry_after_ms=3_600_000)
    refusal.headers["Connection"] = header
    fake.set_replies("enqueue", refusal)
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"")


@pytest.mark.parametrize(
    ("code", "fields"),
    [
        ("UNAUTHENTICATED", {}),
        ("UNAVAILABLE", {"cluster_time_ms": "1000"}),
        ("PERMISSION_DENIED", {}),
    ],
)
def test_refused_token_or_id_time_does_not_settle_the_copy_of_a_proxy(fake, queue, code, fields):
    refusal = create_failure(code, retry_after_ms=3_600_000, **fields)
    refusal.headers["Connection"] = "keep-alive"
    fake.set_replies("enqueue", refusal)
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"")


def test_invalid_token_is_denied_through_a_proxy_with_the_callers_id(fake, queue):
    refusal = create_failure("UNAUTHENTICATED")
    refusal.headers["Connection"] = "keep-alive"
    fake.set_replies("time", refusal)
    fake.set_replies("enqueue", refusal)
    with pytest.raises(wayline.AccessDeniedError):
        queue.enqueue(b"", request_id="job-1")
    assert not fake.requests["enqueue"]


@pytest.mark.parametrize("status", [400, 401, 403])
def test_time_refused_by_a_proxy_is_unknown_only_with_the_callers_id(fake, queue, status):
    fake.set_replies("time", Reply(b"", status=status))
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"", request_id="job-1")
    with pytest.raises((wayline.AccessDeniedError, wayline.InvalidRequestError)):
        queue.enqueue(b"")
    assert not fake.requests["enqueue"]


def test_id_from_the_future_is_retried_through_a_proxy(fake, queue):
    refusal = create_failure("UNAVAILABLE", cluster_time_ms="1000")
    refusal.headers["Connection"] = "keep-alive"
    fake.set_replies("enqueue", refusal, ENQUEUED)
    assert queue.enqueue(b"") == "m1"


def test_partition_count_of_a_final_refusal_is_used_by_the_next_enqueue(fake, queue):
    refusal = create_failure("OVERLOADED", retry_after_ms=3_600_000, partition_count=48)
    fake.set_replies("enqueue", refusal, ENQUEUED)
    with pytest.raises(wayline.UnavailableError):
        queue.enqueue(b"")
    queue.enqueue(b"")
    assert fake.get_values("enqueue", "partition_count") == [1, 48]
