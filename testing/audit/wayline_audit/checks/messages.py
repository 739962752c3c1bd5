"""Attributes, and the listing, redrive and deletion of single messages."""

import math
from collections.abc import Iterator

from ..history import Call, group_by
from .model import Message, Model, Violation


def check_attributes(model: Model) -> Iterator[Violation]:
    for message in model.messages:
        sent = {"attributes": {}, "group": "", "key": "", "priority": "normal"} | message.fields
        names = ["attributes", "group", "key", "priority"]
        # A delivery has no `priority`.
        copies = message.listings + [
            (each.call, each.fields | {"priority": sent["priority"]}) for each in message.deliveries
        ]
        for call, fields in copies:
            for name in names:
                if (fields.get(name) or None) != (sent[name] or None):
                    yield Violation(f"{message} changed its {name}", [message.sender, call])


def find_dead_periods(model: Model) -> Iterator[tuple[Message, Call, float]]:
    """Yields the nack that made each dead letter, and the first time that can have changed it.

    It covers only the queues without refunds and without redrives of all dead letters.
    """
    limits = model.get_queue_settings("max_attempts")
    for call in model.get_calls("nack", "redrive"):
        if call.request.get("refund_attempt") or call.request.keys() <= {"queue", "request_id"}:
            limits.pop(call.request["queue"], None)
    for message in model.messages:
        for delivery in message.deliveries:
            if delivery.fields["attempt"] == limits.get(message.queue):
                for use in delivery.uses:
                    if use.operation == "nack" and use.is_applied:
                        edits = message.redrives + message.deletions + message.cancels
                        yield message, use, min((edit.start for edit in edits), default=math.inf)


def check_message_listings(model: Model) -> Iterator[Violation]:
    """A listing has the known dead letters, or the ready messages before the first dequeue."""
    first_removals = {
        call.request["queue"]: call.start
        for call in reversed(model.get_calls("dequeue", "purge", "delete_messages"))
    }
    periods = [("dead", *period) for period in find_dead_periods(model)] + [
        ("ready", each, each.sender, first_removals.get(each.queue, math.inf))
        for each in model.messages
        if each.is_added and each.sender.operation == "enqueue" and "delay_ms" not in each.fields
    ]
    by_state = group_by(periods, lambda period: (period[1].queue, period[0]))
    for pages in model.find_listings("list_messages"):
        request = pages[0].request
        for state, message, cause, end in by_state[request["queue"], request["state"]]:
            is_listed = any(call in pages for call, _ in message.listings)
            if cause.end < pages[0].start and pages[-1].end < end and not is_listed:
                yield Violation(f"a listing of {state} lacks {message}", [cause, *pages])


def check_listed_messages(model: Model) -> Iterator[Violation]:
    for page in model.get_calls("list_messages"):
        for fields in page.result.response.get("messages", []):
            if fields["body"]["sha256"] not in model.senders_by_body:
                yield Violation(f"no client sent the listed {fields['message_id']}", [page])
    for message in model.messages:
        for page, _ in message.listings:
            if not message.sender.may_be_applied:
                yield Violation(f"refused {message} was listed", [message.sender, page])
            may_be_done = message.key and page.request["state"] == "in_flight"
            for end in message.deletions + ([] if may_be_done else message.acknowledgements):
                if end.is_applied and end.end < page.start:
                    yield Violation(f"{message} was listed after {end.operation}", [end, page])


def check_deletions(model: Model) -> Iterator[Violation]:
    for message in model.messages:
        for deletion in (call for call in message.deletions if call.is_applied):
            others = [
                call
                for call in message.deletions + message.acknowledgements
                if call.is_applied and call is not deletion
            ] + [each.call for each in message.deliveries if deletion.end < each.call.start]
            if others:
                yield Violation(
                    f"deleted {message} had a {others[0].operation}", [deletion, *others]
                )


def check_redrives(model: Model) -> Iterator[Violation]:
    redrives = group_by(model.get_calls("redrive"), lambda call: call.request["queue"])
    for message, nack, end in find_dead_periods(model):
        for delivery in message.deliveries:
            if nack.end < delivery.call.start and delivery.received_at < end:
                yield Violation(f"dead {message} was delivered", [nack, delivery.call])
        for redrive in redrives[message.queue]:
            is_named = not message.message_ids.isdisjoint(redrive.request["message_ids"])
            if is_named and redrive.is_applied and nack.end < redrive.start < redrive.end < end:
                yield Violation(f"a redrive skipped dead {message}", [nack, redrive])
