"""Delivery of messages."""

import itertools
import math
from collections.abc import Iterable, Iterator

from ..history import UNKNOWN_CODES, Call, group_by
from ..load.queues import count_messages
from .model import REMOVING_OPERATIONS, Grant, Model, Violation

WALL_CLOCK_TOLERANCE_SECONDS = 0.05


def check_message_origin(model: Model) -> Iterator[Violation]:
    for body, deliveries in model.deliveries_by_body.items():
        if body not in model.senders_by_body:
            yield Violation(f"no client sent the body {body}", [deliveries[0].call])
            continue
        sender, message = model.senders_by_body[body]
        for delivery in deliveries:
            evidence = [sender, delivery.call]
            if not sender.may_be_applied:
                yield Violation(f"body {body} was reported as not enqueued", evidence)
            expected = (message["queue"], message.get("key", ""))
            if (delivery.call.request["queue"], delivery.key) != expected:
                yield Violation(f"body {body} does not have the queue and key {expected}", evidence)


def check_message_identity(model: Model) -> Iterator[Violation]:
    calls = {
        (body, (delivery.call.request["queue"], delivery.fields["message_id"])): delivery.call
        for body, deliveries in model.deliveries_by_body.items()
        for delivery in deliveries
    }
    for call in model.get_calls("enqueue"):
        for attempt in call.successes:
            pairs = zip(call.request["messages"], attempt.response["message_ids"], strict=True)
            for message, message_id in pairs:
                # A duplicate has another message's ID, which `check_unique_ids` verifies.
                if "unique_id" not in message:
                    calls[message["body"]["sha256"], (call.request["queue"], message_id)] = call
    for description, groups in (
        ("one message was enqueued twice", group_by(calls, lambda pair: pair[0]).values()),
        ("two messages have one message_id", group_by(calls, lambda pair: pair[1]).values()),
    ):
        for group in groups:
            if len(group) > 1:
                yield Violation(f"{description}: {group}", [calls[pair] for pair in group])


def check_visibility(model: Model) -> Iterator[Violation]:
    for body, deliveries in model.deliveries_by_body.items():
        for first, second in itertools.permutations(deliveries, 2):
            evidence = [first.call, *first.uses, second.call]
            # Replies can overtake each other, so the order of receipt alone proves nothing.
            is_later = first.received_at < max(second.call.start, second.valid_until)
            if not is_later:
                continue
            if second.received_at < first.valid_until:
                yield Violation(f"body {body} was delivered while it was hidden", evidence)
            elif first.fields["receipt"] == second.fields["receipt"]:
                yield Violation(f"two deliveries of body {body} have one receipt", evidence)
            elif any(use.is_applied and use.start > second.received_at for use in first.uses):
                yield Violation(f"an old receipt of body {body} was accepted", evidence)


def check_removal(model: Model) -> Iterator[Violation]:
    for body, deliveries in model.deliveries_by_body.items():
        removals = [
            (delivery, use)
            for delivery in deliveries
            for use in delivery.uses
            if use.operation in REMOVING_OPERATIONS and use.is_applied
        ]
        if len(removals) > 1:
            yield Violation(f"body {body} was removed twice", [use for _, use in removals])
        for (last, removal), other in itertools.product(removals, deliveries):
            if other is not last and last.received_at < max(other.call.start, other.valid_until):
                yield Violation(
                    f"body {body} was delivered after the delivery that removed it",
                    [last.call, removal, other.call],
                )


def check_delays(model: Model) -> Iterator[Violation]:
    """A nack of the last attempt makes a dead letter, which a redrive makes ready at once."""
    limits = model.get_queue_settings("max_attempts")
    redrives = group_by(model.get_calls("redrive"), lambda call: call.request["queue"])
    for body, (sender, message) in model.senders_by_body.items():
        deliveries = model.deliveries_by_body.get(body, [])
        delays = [(0, sender, message.get("delay_ms", 0))] + [
            (delivery.fields["attempt"], use, use.request["delay_ms"])
            for delivery in deliveries
            for use in delivery.uses
            if "delay_ms" in use.request and use.is_applied
        ]
        for (attempt_number, call, delay_ms), delivery in itertools.product(delays, deliveries):
            due_time = call.start + delay_ms / 1000 - WALL_CLOCK_TOLERANCE_SECONDS
            if delivery.fields["attempt"] <= attempt_number or delivery.received_at >= due_time:
                continue
            may_be_redriven = attempt_number >= limits.get(message["queue"], math.inf) and any(
                each.may_be_applied and call.start < each.end and each.start < delivery.received_at
                for each in redrives[message["queue"]]
            )
            if not may_be_redriven:
                yield Violation(
                    f"body {body} was delivered within delay_ms {delay_ms}", [call, delivery.call]
                )


def check_attempt_numbers(model: Model) -> Iterator[Violation]:
    for body, deliveries in model.deliveries_by_body.items():
        numbers = [delivery.fields["attempt"] for delivery in deliveries]
        if min(numbers) < 1 or len(set(numbers)) < len(numbers):
            evidence = [delivery.call for delivery in deliveries]
            yield Violation(f"body {body} has the attempts {numbers}", evidence)


def count_unseen_capacity(dequeue: Call) -> int:
    """Returns how many deliveries `dequeue` can have made without returning them."""
    unsettled = itertools.takewhile(lambda attempt: not attempt.is_settled, dequeue.attempts)
    if not dequeue.may_be_applied or not any(each.code in UNKNOWN_CODES for each in unsettled):
        return 0
    returned_count = len(dequeue.result.response.get("messages", []))
    return int(dequeue.request.get("max_messages", 1)) - returned_count


def find_unseen_attempts(model: Model) -> Iterator[tuple[Call, Grant]]:
    """Yields, for each attempt that no client received, the call before it and the next grant."""
    for message in model.messages:
        previous_call, previous_number = message.sender, 0
        for delivery in sorted(message.deliveries, key=lambda each: each.fields["attempt"]):
            for _ in range(previous_number + 1, delivery.fields["attempt"]):
                yield previous_call, delivery
            previous_call, previous_number = delivery.call, delivery.fields["attempt"]


def check_unseen_attempts(model: Model) -> Iterator[Violation]:
    """Each attempt that no client received needs a concurrent dequeue whose reply was lost."""
    capacities = {call: count_unseen_capacity(call) for call in model.get_calls("dequeue")}
    dequeues = group_by(filter(capacities.get, capacities), lambda call: call.request["queue"])
    # Taking both sides in the order of their ends finds a complete matching if one exists.
    for previous, delivery in sorted(
        find_unseen_attempts(model), key=lambda pair: pair[1].received_at
    ):
        candidates = [
            call
            for call in dequeues[delivery.call.request["queue"]]
            if capacities[call] and call.start < delivery.received_at and previous.start < call.end
        ]
        if candidates:
            capacities[min(candidates, key=lambda call: call.end)] -= 1
        else:
            yield Violation(
                f"no lost reply explains an attempt before attempt {delivery.fields['attempt']}",
                [previous, delivery.call],
            )


def list_earlier_nacks(model: Model, delivery: Grant) -> list[Call]:
    """Returns the message's nacks that may have been applied before `delivery`, oldest first."""
    deliveries = model.deliveries_by_body[delivery.fields["body"]["sha256"]]
    return [
        use
        for other in sorted(deliveries, key=lambda each: each.fields["attempt"])
        if other.fields["attempt"] < delivery.fields["attempt"]
        for use in other.uses
        if use.operation == "nack" and use.may_be_applied
    ]


def count_refunds(nacks: Iterable[Call]) -> int:
    return sum(nack.request.get("refund_attempt", False) for nack in nacks)


def check_last_errors(model: Model) -> Iterator[Violation]:
    for delivery in itertools.chain.from_iterable(model.deliveries_by_body.values()):
        nacks = [nack for nack in list_earlier_nacks(model, delivery) if "error" in nack.request]
        expected: list[str | None] = [None]
        for nack in nacks:
            expected = [nack.request["error"], *([] if nack.is_applied else expected)]
        if (error := delivery.fields.get("last_error")) not in expected:
            yield Violation(f"last_error {error} is not in {expected}", [*nacks, delivery.call])


def may_have_delivered(dequeue: Call) -> bool:
    """An empty retry proves nothing, since it omits deliveries that have ended."""
    return any(
        attempt.code in UNKNOWN_CODES or attempt.response.get("messages")
        for attempt in dequeue.attempts
    )


def check_empty_dequeues(model: Model) -> Iterator[Violation]:
    """`has_withheld_messages` excuses only a task, or a message under a limit or a pause."""
    limited_queues = {
        *model.get_queue_settings("max_in_flight"),
        *model.get_queue_settings("limits"),
        *(call.request["queue"] for call in model.get_calls("pause_queue")),
    }
    dequeues = group_by(
        (call for call in model.calls if call.operation == "dequeue" or "next" in call.request),
        lambda call: call.request["queue"],
    )
    # The model lists a `next` as a dequeue too, but that may be empty while messages are ready.
    polls = group_by(model.http_calls, lambda call: call.request.get("queue"))
    for queue, messages in group_by(model.messages, lambda message: message.queue).items():
        unknown = [
            call
            for call in dequeues[queue]
            if any(attempt.code in UNKNOWN_CODES for attempt in call.attempts)
        ]
        empty = [
            call
            for call in polls[queue]
            if call.operation == "dequeue"
            and call.is_applied
            and not may_have_delivered(call)
            and "hint_partition" not in call.result.response
        ]
        for message in messages:
            sender = message.sender
            if sender.operation != "enqueue" or message.fields.get("delay_ms"):
                continue
            if not message.deliveries:
                continue
            claimed_at = min(
                [delivery.call.start for delivery in message.deliveries]
                + [call.start for call in unknown if call.end > sender.start]
            )
            may_be_withheld = message.key or queue in limited_queues
            for call in empty:
                if sender.end < call.start < call.end < claimed_at and not (
                    may_be_withheld and call.result.response.get("has_withheld_messages")
                ):
                    yield Violation(f"a dequeue was empty while {message} waited", [sender, call])


def check_dead_letters(model: Model) -> Iterator[Violation]:
    calls = group_by(model.calls, lambda call: (call.operation, call.request.get("queue")))
    deliveries = group_by(model.grants, lambda grant: grant.call.request.get("queue"))
    for queue, limit in model.get_queue_settings("max_attempts").items():
        redrive_time = min((call.start for call in calls["redrive", queue]), default=math.inf)
        for delivery in deliveries[queue]:
            refund_count = count_refunds(list_earlier_nacks(model, delivery))
            used_count = delivery.fields["attempt"] - refund_count
            if used_count > limit and delivery.received_at < redrive_time:
                yield Violation(f"max_attempts {limit} was exceeded", [delivery.call])
        dequeues = list(filter(may_have_delivered, calls["dequeue", queue]))
        # With several messages, `dead_count` does not tell whose refunds count.
        has_one_message = len({each.fields["message_id"] for each in deliveries[queue]}) == 1
        nacks = [nack for nack in calls["nack", queue] if has_one_message and nack.is_applied]
        for read in calls["get_queue", queue]:
            expected_count = limit + count_refunds(nack for nack in nacks if nack.end < read.start)
            earlier = [each for each in dequeues[:expected_count] if each.start < read.end]
            if read.result.response.get("dead_count") and len(earlier) < expected_count:
                yield Violation(
                    f"a dead letter had {len(earlier)} deliveries, expected {expected_count}",
                    [*earlier, read],
                )


def group_purges(model: Model) -> dict[str, list[Call]]:
    return group_by(model.get_calls("purge", "delete_queue"), lambda call: call.request["queue"])


def check_purges(model: Model) -> Iterator[Violation]:
    purges = group_purges(model)
    for body, (sender, message) in model.senders_by_body.items():
        for purge in purges[message["queue"]]:
            for delivery in model.deliveries_by_body.get(body, []):
                if purge.is_applied and sender.end < purge.start < purge.end < delivery.call.start:
                    yield Violation(f"body {body} was not purged", [sender, purge, delivery.call])


def check_no_loss(model: Model) -> Iterator[Violation]:
    purges = group_purges(model)
    for message in model.messages:
        sender = message.sender
        # A message that is delivered after a purge has survived that purge.
        seen_at = max([sender.start, *(delivery.call.start for delivery in message.deliveries)])
        if any(each.may_be_applied and seen_at < each.end for each in purges[message.queue]):
            continue
        if message.is_added and message.earliest_end == math.inf and not message.cancels:
            calls = [call for each in message.deliveries for call in (each.call, *each.uses)]
            yield Violation(f"{message} was not delivered until its ack", [sender, *calls])


def check_message_counts(model: Model) -> Iterator[Violation]:
    """Until its first dequeue or purge, a queue counts each message once, even one that moves."""
    removals = group_by(
        model.get_calls("dequeue", "purge", "delete_queue"), lambda call: call.request["queue"]
    )
    senders = group_by(model.senders_by_body.values(), lambda pair: pair[1]["queue"])
    for read in model.get_calls("get_queue"):
        queue = read.request["queue"]
        if not read.is_applied or (removals[queue] and removals[queue][0].start < read.end):
            continue
        calls = [call for call, _ in senders[queue] if call.may_be_applied]
        minimum = sum(call.operation == "enqueue" and call.end < read.start for call in calls)
        maximum = sum(call.start < read.end for call in calls)
        if not minimum <= (count := count_messages(read.result.response)) <= maximum:
            yield Violation(f"queue {queue} counts {count}, not {minimum} to {maximum}", [read])


def check_drained(model: Model) -> Iterator[Violation]:
    last_reads = {call.request["queue"]: call for call in model.get_calls("get_queue")}
    for queue, call in last_reads.items():
        if not call.is_applied or count_messages(call.result.response):
            yield Violation(f"queue {queue} did not drain", [call])
