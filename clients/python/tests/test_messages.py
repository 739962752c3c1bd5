"""Attributes, priorities and the operations on single messages, against real servers."""

import asyncio

import pytest

import wayline
import wayline.aio


def test_follow_ups_keep_their_attributes_and_priorities(client):
    source = client.get_queue("traced")
    source.enqueue(b"", key="traced", attributes={"traceparent": "00-é"})
    task = source.receive_task(wait=60)
    task.complete(
        follow_ups=[
            wayline.FollowUp("ranked", b"low", priority="low"),
            wayline.FollowUp("ranked", b"high", priority="high", attributes=task.attributes),
        ]
    )

    messages = client.get_queue("ranked").dequeue(2, wait=60)
    assert [(message.body, message.attributes) for message in messages] == [
        (b"high", {"traceparent": "00-é"}),
        (b"low", {}),
    ]


def test_acknowledgement_takes_the_next_batch(client):
    queue = client.get_queue("batches")
    queue.enqueue_batch([b"a", b"b", b"c"])
    first_batch = queue.dequeue(1, wait=60)

    refusals, second_batch = queue.ack_and_dequeue(first_batch, 5)

    assert refusals == []
    assert [message.body for message in second_batch] == [b"b", b"c"]
    assert all(message.is_valid for message in second_batch)
    assert queue.ack_and_dequeue(second_batch, 5) == ([], [])
    assert queue.get_status().in_flight_count == 0


def test_single_dead_letters_are_listed_redriven_and_deleted(client):
    queue = client.get_queue("single")
    queue.configure(max_attempts=1)
    ids = queue.enqueue_batch([b"a", b"b", b"c"])
    queue.nack(queue.dequeue(3, wait=60), error="bad input")

    assert queue.redrive_messages([]) == []
    assert queue.redrive_messages(ids[:1]) == ids[:1]
    assert queue.delete_messages([ids[1], "0-999"]) == [ids[1]]
    [dead] = queue.list_messages("dead")
    assert (dead.message_id, dead.body, dead.attempt) == (ids[2], b"c", 1)
    assert dead.last_error == "bad input"
    assert [message.body for message in queue.list_messages()] == [b"a"]


def test_asyncio_listing_follows_the_pages(cluster):
    async def list_ids():
        async with wayline.aio.Client(cluster.endpoints, timeout=120) as client:
            queue = client.get_queue("paged")
            expected_ids = await queue.enqueue_batch([b""] * 2500)
            assert len(await queue.list_messages()) == 100
            messages = await queue.list_messages(max_messages=None)
            assert [message.message_id for message in messages] == expected_ids

    asyncio.run(list_ids())


@pytest.mark.parametrize(
    ("fields", "expected_error"),
    [
        ({"priority": "urgent"}, "low, normal, high"),
        ({"attributes": {str(index): "" for index in range(33)}}, "the limit is 32"),
        ({"attributes": {"a": "x" * 9000, "b": "x" * 9000}}, "the limit is 16384"),
    ],
)
def test_invalid_field_is_refused(client, fields, expected_error):
    with pytest.raises(wayline.InvalidRequestError, match=expected_error):
        client.get_queue("invalid").enqueue(b"", **fields)
