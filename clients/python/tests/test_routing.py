"""A busy consumer follows the servers' owner hints."""

import hashlib

import pytest
from fake_cluster import DISCONNECT

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 30_000}
CALL_COUNT = 40


def compute_address_id(port):
    return int.from_bytes(hashlib.sha256(f"127.0.0.1:{port}".encode()).digest()[:8], "big")


def start_hints(fake, fake_client, compute_id=compute_address_id):
    """Makes the server that the client does not prefer the owner. Returns both ports."""
    fake_client.get_lease("key")
    preferred_port = fake.requests["leases"][0].port
    (owner_port,) = {int(address.split(":")[1]) for address in fake.endpoints} - {preferred_port}
    hint = {"server_id": str(compute_id(preferred_port)), "owner_id": str(compute_id(owner_port))}

    def create_reply():
        is_owner = fake.requests["dequeue"][-1].port == owner_port
        return {"messages": [DELIVERY], **({} if is_owner else {"owner_hint": hint})}

    fake.set_replies("dequeue", create_reply)
    fake.set_replies("ack", {"results": [{"ok": True}]})
    return preferred_port, owner_port, create_reply


def dequeue_messages(client, call_count=CALL_COUNT):
    queue = client.get_queue("jobs")
    for _ in range(call_count):
        messages = queue.dequeue(wait=8)
    return messages


@pytest.mark.parametrize("compute_id", [compute_address_id, lambda port: port])
def test_busy_consumer_calls_the_owner_with_short_polls(fake, fake_client, compute_id):
    preferred_port, owner_port, _ = start_hints(fake, fake_client, compute_id)
    fake_client.get_queue("jobs").ack(dequeue_messages(fake_client))
    fake_client.get_lease("key")

    polls = fake.requests["dequeue"]
    assert {poll.port for poll in polls[:10]} == {preferred_port}
    assert polls[-2].port == polls[-1].port == fake.requests["ack"][0].port == owner_port
    assert polls[0].fields["wait_ms"] > 1000 == polls[-1].fields["wait_ms"]
    assert fake.requests["leases"][-1].port == preferred_port


def test_consumer_leaves_a_failed_owner(fake, fake_client):
    preferred_port, owner_port, create_reply = start_hints(fake, fake_client)
    dequeue_messages(fake_client)
    fake.set_replies("dequeue", DISCONNECT, create_reply)
    dequeue_messages(fake_client, 3)

    ports = [poll.port for poll in fake.requests["dequeue"][CALL_COUNT:]]
    assert ports == [owner_port, preferred_port, preferred_port, preferred_port]


def test_idle_consumer_returns_and_closes_its_connection(fake, fake_client, monkeypatch):
    preferred_port, owner_port, create_reply = start_hints(fake, fake_client)
    dequeue_messages(fake_client)
    first_connection = fake.requests["dequeue"][-1].client_port
    fake.set_replies("dequeue", {}, {}, create_reply)
    with monkeypatch.context() as patch:
        patch.setattr("wayline._routing._IDLE_TIMEOUT", 0)
        dequeue_messages(fake_client, 1)
    assert fake.requests["dequeue"][-1].port == preferred_port

    dequeue_messages(fake_client)
    assert fake.requests["dequeue"][-1].port == owner_port
    assert fake.requests["dequeue"][-1].client_port != first_connection
