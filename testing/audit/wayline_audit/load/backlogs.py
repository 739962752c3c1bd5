"""Backlogs that are large enough for messages to move, and for keys to be acquired early."""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from ..client import Request
from ..history import Json
from .context import Context
from .queues import count_messages

CONSUMER_COUNT = 16
KEY_COUNT = 150
# A batch of this many tasks is split on arrival in both layouts.
LARGE_BATCH_COUNT = 1250
PARTITION_COUNT = 4
VISIBILITY_MS = 4000
DRAIN_TIMEOUT_SECONDS = 180


def create_label(completion_count: int = 0) -> bytes:
    return f"{completion_count} {uuid.uuid4().hex}\n".encode()


def create_checkpoint(previous_checkpoint: bytes) -> bytes:
    return create_label(int(previous_checkpoint.split(maxsplit=1)[0]) + 1)


def create_messages(keys: list[str], message_count: int) -> list[Json]:
    return [{"body": create_label(), "key": key} for key in random.choices(keys, k=message_count)]


def run_backlog(context: Context) -> None:
    """Fills a new queue, counts and lists it while messages move, and drains or purges it."""
    client, queue = context.client, f"{context.prefix}backlog-{uuid.uuid4().hex[:8]}"
    keys = [f"{context.prefix}backlog-key-{index}" for index in range(KEY_COUNT)]
    fill_queue = random.choice([enqueue_large_batch, complete_fan_out, *[grow_stored_backlog] * 2])
    # The empty key makes a plain message. Other workers acquire and revoke the task keys.
    fill_queue(context, queue, [*keys, *context.task_keys[:3], *[""] * 10])
    for _ in range(random.randint(0, 5)):
        client.run_operation("get_queue", queue=queue)
    if random.random() < 0.5:
        context.read_pages("list_messages", queue=queue, state="ready", page_size=200)
    # A follow-up may arrive after a purge that started after its `complete` had returned.
    if fill_queue is not complete_fan_out and random.random() < 0.4:
        client.run_operation("purge", queue=queue)
    with ThreadPoolExecutor(CONSUMER_COUNT) as executor:
        list(executor.map(lambda _: drain_backlog(context, queue), range(CONSUMER_COUNT)))
        list(executor.map(lambda key: client.run_operation("get_state", key=key), keys))


def set_partition_count(context: Context, queue: str, partition_count: int) -> None:
    settings = {"partitions": partition_count}
    context.client.run_operation("configure_queue", queue=queue, settings=settings)


def enqueue_large_batch(context: Context, queue: str, keys: list[str]) -> None:
    set_partition_count(context, queue, PARTITION_COUNT)
    messages = create_messages(keys, LARGE_BATCH_COUNT)
    context.call_with_optional_retry("enqueue", queue=queue, messages=messages)


def complete_fan_out(context: Context, queue: str, keys: list[str]) -> None:
    client, source = context.client, f"{queue}-source"
    set_partition_count(context, queue, PARTITION_COUNT)
    client.run_operation("enqueue", queue=source, messages=create_messages([source], 1))
    remaining_poll_count = DRAIN_TIMEOUT_SECONDS
    while remaining_poll_count and has_messages(context, source):
        remaining_poll_count -= context.draining.is_set()
        reply = client.run_operation(
            "dequeue", queue=source, visibility_ms=VISIBILITY_MS, wait_ms=1000
        )
        for task in reply.response.get("messages", []):
            messages = create_messages(keys, LARGE_BATCH_COUNT)
            client.run_operation(
                "complete",
                queue=source,
                receipt=task["receipt"],
                state=create_label(1),
                follow_ups=[message | {"queue": queue} for message in messages],
            )
    client.run_operation("get_state", key=source)


def grow_stored_backlog(context: Context, queue: str, keys: list[str]) -> None:
    set_partition_count(context, queue, 1)
    for _ in range(5):
        context.call_with_optional_retry("enqueue", queue=queue, messages=create_messages(keys, 50))
    set_partition_count(context, queue, PARTITION_COUNT)


def has_messages(context: Context, queue: str) -> bool:
    reply = context.client.run_operation("get_queue", queue=queue)
    return reply.code != "OK" or count_messages(reply.response) > 0


def drain_backlog(context: Context, queue: str) -> None:
    deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        reply = context.client.run_operation(
            "dequeue", queue=queue, visibility_ms=VISIBILITY_MS, wait_ms=500
        )
        deliveries = reply.response.get("messages", [])
        if not deliveries and not has_messages(context, queue):
            return
        while deliveries:
            deliveries = finish_delivery(context, queue, deliveries[0])
        if not context.draining.is_set():
            deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS


def finish_delivery(context: Context, queue: str, delivery: Json) -> list[Json]:
    """Returns the deliveries of `next`. Some calls are replayed while those are still valid."""
    client = context.client
    fields: Json = {"queue": queue, "next": {"visibility_ms": VISIBILITY_MS}}
    if delivery["key"]:
        state = delivery.get("state", {"data": b"0"})
        if not state.get("data"):
            state = client.run_operation("get_state", key=delivery["key"]).response
        if not state.get("data"):
            return []
        checkpoint = create_checkpoint(state["data"])
        if random.random() < 0.5:
            fields |= context.generate_id_fields()
        fields |= {"receipt": delivery["receipt"], "state": checkpoint, "follow_ups": []}
        reply = client.run_operation("complete", **fields)
    else:
        reply = client.run_operation("ack", receipts=[delivery["receipt"]], **fields)
    deliveries: list[Json] = reply.response.get("next", {}).get("messages", [])
    if deliveries and context.should_misbehave(0.2):
        replay = Request(reply.call_id, reply.operation, reply.request)
        client.send_attempt(replay, random.choice(client.endpoints))
    return deliveries
