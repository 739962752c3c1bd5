"""A trace context changes the outcome of no call."""

import itertools

import pytest
from fake_cluster import create_failure

import wayline


@pytest.fixture
def create_traced_queue(fake):
    spans = map("span-{}".format, itertools.count(1))

    def inject_span(carrier):
        carrier["traceparent"] = next(spans)

    return lambda: wayline.Client(fake.endpoints, trace_injector=inject_span).get_queue("jobs")


def enqueue_with_unknown_outcome(fake, queue):
    fake.set_replies("enqueue", create_failure("OUTCOME_UNKNOWN", retry_after_ms=3_600_000))
    with pytest.raises(wayline.OutcomeUnknownError):
        queue.enqueue(b"")
    return fake.get_values("enqueue", "request_id")[0]


def test_repeat_of_an_unknown_enqueue_has_the_first_context(fake, create_traced_queue):
    queue = create_traced_queue()
    request_id = enqueue_with_unknown_outcome(fake, queue)
    fake.set_replies("enqueue", {"message_ids": ["m1"]})
    queue.enqueue(b"", request_id=request_id)
    expected = [{"body": "", "attributes": {"traceparent": "span-1"}}]
    assert fake.get_values("enqueue", "messages") == [expected, expected]


def test_conflict_is_unknown_only_if_the_first_context_is(fake, create_traced_queue):
    queue = create_traced_queue()
    request_id = enqueue_with_unknown_outcome(fake, queue)
    fake.set_replies("enqueue", create_failure("REQUEST_ID_CONFLICT"))
    with pytest.raises(wayline.OutcomeUnknownError):
        create_traced_queue().enqueue(b"", request_id=request_id)
    for each in request_id, "chosen":
        with pytest.raises(wayline.InvalidRequestError):
            queue.enqueue(b"", request_id=each)


@pytest.mark.parametrize(("body_size", "attribute_count"), [(838, 0), (0, 12)])
def test_context_is_omitted_if_it_would_exceed_a_limit_of_the_request(
    fake, create_traced_queue, body_size, attribute_count
):
    attributes = {str(index): "" for index in range(attribute_count)}
    fake.set_replies("enqueue", {"message_ids": []})
    message = wayline.NewMessage(bytes(body_size), attributes=attributes)
    create_traced_queue().enqueue_batch([message] * 10_000)
    assert fake.get_values("enqueue", "messages")[0][0].get("attributes", {}) == attributes
