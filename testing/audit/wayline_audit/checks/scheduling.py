"""Unique IDs, order by key, `max_in_flight` and priorities."""

import itertools
from collections.abc import Iterator

from ..history import group_by
from .model import Model, Violation

OVERTAKING_LIMITS = {"normal": 16, "low": 32}


def check_unique_ids(model: Model) -> Iterator[Violation]:
    """The load uses the default `unique_for_ms`, which outlasts it."""
    unique = [message for message in model.messages if "unique_id" in message.fields]
    for name, messages in group_by(
        unique, lambda each: (each.queue, each.fields["unique_id"])
    ).items():
        evidence = [message.sender for message in messages]
        message_ids = set().union(*(message.message_ids for message in messages))
        added_count = sum(message.is_added for message in messages)
        if len(message_ids) > 1 or added_count > 1:
            yield Violation(f"unique_id {name} added several messages", evidence)
        if message_ids and not added_count and not any(each.cancels for each in messages):
            yield Violation(f"no message with unique_id {name} was delivered", evidence)


def check_key_order(model: Model) -> Iterator[Violation]:
    queues = model.get_queue_settings("ordered_by_key")
    tasks = [each for each in model.messages if each.queue in queues and each.key and each.is_added]
    for group in group_by(tasks, lambda task: (task.queue, task.key)).values():
        for first, second in itertools.combinations(group, 2):
            # A follow-up is enqueued at an unknown time after its completion.
            is_earlier = first.sender is second.sender or (
                first.sender.operation == "enqueue" and first.sender.end < second.sender.start
            )
            for delivery in second.deliveries:
                if is_earlier and delivery.received_at < first.earliest_end:
                    evidence = [first.sender, second.sender, delivery.call]
                    yield Violation(f"{second} overtook {first}", evidence)


def check_in_flight_limit(model: Model) -> Iterator[Violation]:
    deliveries = group_by(model.grants, lambda grant: grant.call.request.get("queue"))
    for queue, limit in model.get_queue_settings("max_in_flight").items():
        for delivery in deliveries[queue]:
            valid = [
                other.call
                for other in deliveries[queue]
                if other.received_at <= delivery.received_at < other.valid_until
            ]
            if len(valid) > limit:
                yield Violation(f"{len(valid)} deliveries exceed max_in_flight {limit}", valid)


def check_priorities(model: Model) -> Iterator[Violation]:
    """Applies to the queue of `drain_priorities`, which has one partition and one consumer."""
    messages = [each for each in model.messages if each.queue.endswith("/priorities")]
    delivered = sorted(
        (message for message in messages if message.deliveries),
        key=lambda message: message.deliveries[0].received_at,
    )
    priorities = [message.fields["priority"] for message in delivered]
    for priority, limit in OVERTAKING_LIMITS.items():
        if priority in priorities and (count := priorities.index(priority)) != limit:
            yield Violation(f"{count} messages overtook a {priority} one, expected {limit}", [])
