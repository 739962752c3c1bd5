"""Workers that use queues and tasks. Each function is one iteration."""

import random
import time
import uuid

from ..client import Request
from ..history import Attempt, Json
from .context import Context, choose_ttl_ms, create_body, create_state

MAX_BACKLOG = 60
MESSAGE_STATES = ("ready", "blocked", "in_flight", "delayed", "dead", "outgoing")


def create_message(context: Context, queue: str) -> Json:
    message = {"body": create_body(), **context.choose_delay_field()}
    if queue in context.task_queues:
        message["key"] = random.choice(context.task_keys)
    return message


def end_deliveries(context: Context, operation: str, queue: str, receipts: list[str]) -> None:
    fields = choose_nack_fields(context) if operation == "nack" else choose_next_field(context)
    fields |= context.choose_id_fields()
    reply = context.client.run_operation(operation, queue=queue, receipts=receipts, **fields)
    finish_next_messages(context, reply)


def choose_nack_fields(context: Context) -> Json:
    fields = context.choose_delay_field() | {"refund_attempt": context.should_misbehave(0.3)}
    return fields | {"error": f"é {uuid.uuid4().hex}"} if random.random() < 0.7 else fields


def choose_next_field(context: Context) -> Json:
    if context.draining.is_set() or random.random() < 0.6:
        return {}
    return {"next": {"max_messages": random.randint(1, 2), "visibility_ms": choose_ttl_ms()}}


def finish_next_messages(context: Context, reply: Attempt) -> None:
    queue = reply.request["queue"]
    for message in reply.response.get("next", {}).get("messages", []):
        context.pause_randomly(reply.request["next"]["visibility_ms"])
        if queue in context.task_queues:
            complete_task(context, queue, message)
        else:
            end_deliveries(context, "ack", queue, [message["receipt"]])


def produce_messages(context: Context) -> None:
    queue = random.choice(list(context.queues))
    status = context.client.call_once("get_queue", queue=queue).response
    if status.get("ready_count", 0) + status.get("delayed_count", 0) > MAX_BACKLOG:
        return
    for _ in range(3):
        messages = [create_message(context, queue) for _ in range(random.randint(1, 5))]
        fields: Json = {"queue": queue, "messages": messages}
        if random.random() < 0.3:
            fields["partition"] = random.randrange(context.queues[queue]["partitions"])
        reply = context.call_with_optional_retry("enqueue", **fields)
        if reply.code == "OK" and context.should_misbehave(0.02):
            conflicting_fields: Json = reply.request | {
                "messages": [create_message(context, queue)]
            }
            context.client.run_operation("enqueue", **conflicting_fields)
            reuse_id_in_other_scopes(context, reply.request)


def reuse_id_in_other_scopes(context: Context, enqueue: Json) -> None:
    """Neither request may conflict with `enqueue`."""
    queue, settings = enqueue["queue"], context.queues[enqueue["queue"]]
    fields = {"queue": queue, "request_id": enqueue["request_id"]}
    context.client.run_operation("configure_queue", **fields, settings=settings)
    if "partition" in enqueue and settings["partitions"] > 1:
        partition = (enqueue["partition"] + 1) % settings["partitions"]
        messages = [create_message(context, queue)]
        context.client.run_operation("enqueue", **fields, partition=partition, messages=messages)


def dequeue_messages(context: Context, queue: str, max_messages: int) -> tuple[list[Json], int]:
    """Returns the deliveries and their `visibility_ms`."""
    visibility_ms = 5000 if context.draining.is_set() else choose_ttl_ms()
    fields: Json = {
        "queue": queue,
        "max_messages": random.randint(1, max_messages),
        "visibility_ms": visibility_ms,
        "wait_ms": random.choice([0, 1000, 1000]),
        "is_unreliable": not context.draining.is_set(),
    }
    response = context.client.run_operation(
        "dequeue", **fields, **context.choose_id_fields()
    ).response
    if not response.get("messages") and "hint_partition" in response:
        fields |= {"partition": response["hint_partition"], **context.choose_id_fields()}
        response = context.client.run_operation("dequeue", **fields).response
    return response.get("messages", []), visibility_ms


def consume_messages(context: Context) -> None:
    queue = random.choice(list(context.message_queues))
    messages, visibility_ms = dequeue_messages(context, queue, max_messages=10)
    receipts = [message["receipt"] for message in messages]
    if not receipts or context.should_misbehave(0.05):
        return
    context.pause_randomly(visibility_ms)
    if random.random() < 0.2:
        context.client.run_operation(
            "extend", queue=queue, receipts=receipts, visibility_ms=visibility_ms
        )
        context.pause_randomly(visibility_ms)
    operation = "nack" if context.should_misbehave(0.1) else "ack"
    end_deliveries(context, operation, queue, receipts)
    if context.should_misbehave(0.1):
        context.client.run_operation("ack", queue=queue, receipts=receipts)


def consume_tasks(context: Context) -> None:
    queue = random.choice(list(context.task_queues))
    tasks, visibility_ms = dequeue_messages(context, queue, max_messages=2)
    for task in tasks:
        fields: Json = {"queue": queue, "receipts": [task["receipt"]]}
        if random.random() < 0.2:
            context.client.run_operation("extend", **fields, visibility_ms=visibility_ms)
        context.pause_randomly(visibility_ms)
        if context.should_misbehave(0.08):
            end_deliveries(context, random.choice(["nack", "nack", "ack"]), **fields)
        elif not context.should_misbehave(0.03):
            complete_task(context, queue, task)
        if context.should_misbehave(0.05):
            complete_task(context, queue, task)


def complete_task(context: Context, queue: str, task: Json) -> None:
    """Increments the completion count in the key's checkpoint."""
    client = context.client
    state = task.get("state", {"data": b"0"})
    data = state.get("data") or client.run_operation("get_state", key=task["key"]).response.get(
        "data"
    )
    if not data:
        return
    completion_count = int(data.split(maxsplit=1)[0])
    lease: Json = {"key": task["key"], "token": task["token"]}
    if random.random() < 0.1:
        context.call_with_optional_retry("put_state", **lease, data=create_state(completion_count))

    follow_up_count = 0 if context.draining.is_set() else random.randint(0, 3)
    follow_ups = [
        create_message(context, destination) | {"queue": destination}
        for destination in random.choices(list(context.queues), [2, 2, 1, 1], k=follow_up_count)
    ]
    fields: Json = {"state": create_state(completion_count + 1), "follow_ups": follow_ups}
    if len(fields["state"]) > 8 << 20 or random.random() < 0.1:
        staged = client.run_operation("put_state", **lease, data=fields.pop("state"), stage=True)
        if staged.code != "OK":
            return
        fields["staged_state"] = staged.response["staged_state"]
    fields |= {"queue": queue, "receipt": task["receipt"]} | choose_next_field(context)
    finish_next_messages(context, context.call_with_optional_retry("complete", **fields))


def clear_queue(context: Context) -> None:
    """Purges or deletes a new queue. A replay of that must not remove a later message."""
    client, queue = context.client, f"{context.prefix}cleared-{uuid.uuid4().hex[:8]}"
    client.run_operation("configure_queue", queue=queue, settings={"partitions": 2})
    client.run_operation("enqueue", queue=queue, messages=[create_message(context, queue)])
    reply = client.run_operation(random.choice(["purge", "delete_queue"]), queue=queue)
    client.run_operation("enqueue", queue=queue, messages=[create_message(context, queue)])
    replay = Request(reply.call_id, reply.operation, reply.request)
    client.send_attempt(replay, random.choice(client.endpoints))
    remaining_poll_count = 60
    while remaining_poll_count:
        if context.draining.wait(0.2):
            remaining_poll_count -= 1
        for message in dequeue_messages(context, queue, max_messages=1)[0]:
            ack = client.run_operation("ack", queue=queue, receipts=[message["receipt"]])
            if ack.code == "OK" and ack.response["results"][0]["ok"]:
                return


def exhaust_attempts(context: Context) -> None:
    """Fails the only message of a new queue until it is a dead letter, then redrives it."""
    client, queue = context.client, f"{context.prefix}failing-{uuid.uuid4().hex[:8]}"
    settings = {"max_attempts": random.randint(1, 3)}
    client.run_operation("configure_queue", queue=queue, settings=settings)
    message = {"body": create_body(), "key": random.choice(["", queue])}
    client.run_operation("enqueue", queue=queue, messages=[message])
    is_redriven, remaining_poll_count = False, 100
    while remaining_poll_count:
        if context.draining.is_set():
            remaining_poll_count -= 1
        for delivery in dequeue_messages(context, queue, max_messages=1)[0]:
            if not context.should_misbehave(0.3):
                operation = "ack" if is_redriven else "nack"
                end_deliveries(context, operation, queue, [delivery["receipt"]])
        status = client.run_operation("get_queue", queue=queue).response
        if status.get("dead_count"):
            # The checks reject a delivery by this dequeue.
            dequeue_messages(context, queue, max_messages=1)
            client.run_operation("redrive", queue=queue)
            is_redriven = True
        elif not count_messages(status):
            return


def redrive_dead_letters(context: Context) -> None:
    for queue, settings in context.queues.items():
        if "max_attempts" in settings:
            context.client.run_operation("redrive", queue=queue)
    time.sleep(1)


def wait_until_drained(context: Context, timeout_seconds: float) -> None:
    """Needs several empty rounds, since a follow-up can move between the reads of one round."""
    deadline = time.monotonic() + timeout_seconds
    empty_round_count = 0
    while empty_round_count < 3 and time.monotonic() < deadline:
        time.sleep(0.5)
        replies = [
            context.client.run_operation("get_queue", queue=queue) for queue in context.queues
        ]
        is_empty = all(
            reply.code == "OK" and not count_messages(reply.response) for reply in replies
        )
        empty_round_count = empty_round_count + 1 if is_empty else 0


def count_messages(status: Json) -> int:
    return sum(status.get(f"{state}_count", 0) for state in MESSAGE_STATES)
