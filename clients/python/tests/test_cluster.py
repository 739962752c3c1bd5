"""Every operation, against real servers."""

import filecmp
import hashlib
import multiprocessing
import random
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import wait_until

import wayline


@pytest.fixture
def key(request):
    return request.node.name


@pytest.fixture
def queue(client, key):
    return client.get_queue(key)


def test_state_versions_and_tokens_rise(client, key):
    with client.lease(key) as first:
        assert first.read_state() is None
        version = first.write_state(b"one", expected_version=0)
        assert first.read_state().data == b"one"
        with pytest.raises(wayline.VersionMismatchError):
            first.write_state_and_release(b"two", expected_version=0)
        assert first.delete_state() > version
        assert client.read_state(key) is None
        last_version = first.write_state_and_release(b"")
    with client.lease(key, wait=0) as second:
        assert second.token > first.token
        expected = wayline.State(last_version, 0, hashlib.sha256().hexdigest(), b"")
        assert second.read_state() == client.read_state(key) == expected


@pytest.mark.parametrize("name", ["a/b c+d%2F?e=f&g#h;i", "..", "ключ 🔑", "jobs/enqueue"])
def test_any_text_is_a_key_and_a_queue_name(client, name):
    client.get_queue(name).enqueue(b"", key=name)
    with client.get_queue(name).receive_task(wait=60) as task:
        assert (task.key, task.body) == (name, b"")
        task.write_state(name.encode())
    assert client.read_state(name).data == name.encode()
    assert name in client.list_queues(name)


def test_waiters_are_served_in_order(client, key):
    def acquire_token():
        with client.lease(key) as lease:
            return lease.token

    with ThreadPoolExecutor(3) as pool, client.lease(key):
        with pytest.raises(wayline.LeaseHeldError):
            client.lease(key, wait=0)
        waiters = []
        for _ in range(3):
            waiters.append(pool.submit(acquire_token))
            wait_until(lambda: client.get_lease(key).waiter_count == len(waiters))
    first, second, third = (waiter.result() for waiter in waiters)
    assert first < second < third


def test_lease_task_and_message_outlive_their_ttl(client, queue, key):
    queue.enqueue_batch([b"message", wayline.NewMessage(b"task", key=f"{key}/task")])
    with (
        client.lease(key, ttl=4) as lease,
        queue.receive_task(visibility=4, wait=60),
        queue.receive_task(visibility=4, wait=60),
    ):
        assert queue.dequeue(wait=5) == []
        info = client.get_lease(key)
        assert (info.held, info.token) == (True, lease.token)
    wait_until(lambda: queue.get_status().in_flight_count == 0)
    assert queue.get_status().ready_count == 0


def test_revoked_holder_is_fenced(client, key):
    lease = client.lease(key)
    client.revoke_lease(key, lease.token)
    with pytest.raises(wayline.LeaseLostError):
        lease.write_state(bytes(20 << 20))
    assert lease.wait_for_loss(0)
    assert client.get_lease(key).revoked


def test_forked_children_share_a_client_and_exclude_each_other(client, key):
    def increment_counter():
        for _ in range(10):
            with client.lease(key) as lease:
                lease.write_state(lease.read_state().data + b"x")

    context = multiprocessing.get_context("fork")
    children = [context.Process(target=increment_counter, daemon=True) for _ in range(4)]
    with client.lease(key) as lease:
        for child in children:
            child.start()
        lease.write_state(b"")
    for child in children:
        child.join()
    assert client.read_state(key).data == b"x" * 40


def test_large_checkpoint_is_streamed_and_completes_a_task(client, queue, key, tmp_path):
    source, copy = tmp_path / "source", tmp_path / "copy"
    source.write_bytes(random.Random(1).randbytes(50_000_000))
    queue.enqueue(b"first", key=key)
    tracemalloc.start()
    with queue.receive_task(wait=60) as task:
        version = task.complete(
            source, follow_ups=[wayline.FollowUp(queue.name, b"second", key=key)]
        )
    with queue.receive_task(wait=60) as task:
        assert task.body == b"second"
        assert task.download_state(copy).version == version
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 5_000_000
    assert filecmp.cmp(source, copy, shallow=False)


def test_batch_is_deduplicated_and_old_receipts_are_refused(queue):
    bodies = [b"%d" % index for index in range(1000)]
    message_ids = queue.enqueue_batch(bodies, request_id="batch-1")
    assert queue.enqueue_batch(bodies, request_id="batch-1") == message_ids
    with pytest.raises(wayline.InvalidRequestError, match="REQUEST_ID_CONFLICT"):
        queue.enqueue(b"other", request_id="batch-1")

    first, *others = messages = queue.dequeue(2000, visibility=120, wait=60)
    received = {message.message_id: message.body for message in messages}
    assert received == dict(zip(message_ids, bodies, strict=True))
    assert queue.extend([first], visibility=1000) == []
    assert first.expires_at > time.monotonic() + 500
    assert queue.nack([first]) == []
    (redelivered,) = queue.dequeue(wait=60)
    assert (redelivered.message_id, redelivered.attempt) == (first.message_id, 2)
    (refusal,) = queue.ack([first, *others])
    assert (refusal.message, type(refusal.error)) == (first, wayline.LeaseLostError)


def test_configure_keeps_omitted_settings(queue):
    queue.configure(max_attempts=5, max_messages_per_item=7)
    assert queue.configure(partitions=4) == wayline.QueueSettings(4, 5, 7)
    assert queue.configure(max_attempts=0) == wayline.QueueSettings(4, 0, 7)


def test_administration(client, queue):
    settings = queue.configure(partitions=4, max_attempts=1)
    assert client.list_queues(queue.name) == {queue.name: settings}
    assert settings == wayline.QueueSettings(4, 1, 0)
    queue.enqueue(b"fails")
    queue.nack(queue.dequeue(wait=60))
    wait_until(lambda: queue.get_status().dead_count == 1)
    assert queue.redrive() == 1
    queue.enqueue(b"later", delay=3600)
    status = queue.get_status()
    assert (status.ready_count, status.delayed_count) == (1, 1)
    assert queue.purge() == 2
    assert queue.delete() == 0
    assert client.list_queues(queue.name) == {}
    assert len(client.get_cluster_status()["servers"]) == 3


def test_limits_are_reported_by_name(client, queue):
    with pytest.raises(wayline.InvalidRequestError, match="key"):
        client.lease("k" * 1025)
    with pytest.raises(wayline.InvalidRequestError, match="TOO_LARGE"):
        queue.enqueue(bytes(2 << 20))
