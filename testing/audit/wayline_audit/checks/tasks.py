"""Atomicity of `complete`."""

from collections import Counter
from collections.abc import Iterator

from ..history import Call, group_by
from .model import Grant, Model, Violation


def find_completions(model: Model) -> Iterator[tuple[Grant, Call]]:
    """Yields each `complete` that was confirmed, or of which a client saw any effect."""
    published = {write.call for write in model.writes if write.version}
    sent = group_by(model.messages, lambda message: message.sender)
    for grant in model.grants:
        for use in grant.uses:
            if use.operation == "complete" and (
                use.is_applied or use in published or any(each.is_added for each in sent[use])
            ):
                yield grant, use


def check_atomic_completion(model: Model) -> Iterator[Violation]:
    by_body = group_by(find_completions(model), lambda pair: pair[0].fields["body"]["sha256"])
    sent = group_by(model.messages, lambda message: message.sender)
    for body, completions in by_body.items():
        if len(completions) > 1:
            yield Violation(f"task {body} completed twice", [call for _, call in completions])
        for grant, call in completions:
            if not all(each.deliveries or each.deletions or each.cancels for each in sent[call]):
                yield Violation(f"a follow-up of task {body} was never delivered", [call])
            for delivery in model.deliveries_by_body[body]:
                if delivery.token > grant.token:
                    yield Violation(f"task {body} ran after its completion", [call, delivery.call])


def check_completion_counts(model: Model) -> Iterator[Violation]:
    """Each task increments a count in its checkpoint, so a key's last read must show them all."""
    expected_counts = Counter(grant.key for grant, _ in find_completions(model))
    last_reads = {call.request["key"]: call for call in model.get_calls("get_state")}
    for key, expected in expected_counts.items():
        read = last_reads.get(key)
        if read is None or not read.is_applied:
            yield Violation(f"key {key} has no final checkpoint", [read] if read else [])
        elif (count := int(read.result.response["data"]["label"].split()[0])) != expected:
            yield Violation(f"key {key} counts {count} completions, expected {expected}", [read])


def check_unknown_completions(model: Model) -> Iterator[Violation]:
    """A task that never returned was acknowledged or removed, or has had its effects."""
    ended = {grant for grant, _ in find_completions(model)}
    for message in model.messages:
        if message.deletions or message.cancels:
            ended.update(message.deliveries)
    for body, deliveries in model.deliveries_by_body.items():
        uses = [use for delivery in deliveries for use in delivery.uses if use.may_be_applied]
        operations = {use.operation for use in uses}
        if "complete" in operations and "ack" not in operations and ended.isdisjoint(deliveries):
            yield Violation(f"task {body} disappeared without its checkpoint or follow-ups", uses)
