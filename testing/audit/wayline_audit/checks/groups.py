"""Fan-in, closing and cancellation of groups."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from ..history import Call, group_by
from .model import Message, Model, Violation

GROUP_OPERATIONS = ("create_group", "get_group", "close_group", "cancel_group")
COUNT_FIELDS = ("pending_count", "done_count", "dead_count", "removed_count", "skipped_count")


@dataclass(frozen=True)
class Group:
    calls: list[Call]
    members: list[Message]
    follow_ups: list[Message]

    def get_calls(self, *operations: str) -> list[Call]:
        return [call for call in self.calls if call.operation in operations and call.may_be_applied]

    def find_reads(self, state: str) -> list[Call]:
        return [call for call in self.calls if call.result.response.get("state") == state]

    def find_finish(self) -> tuple[float, list[Call]]:
        """Returns the first time at which a client knew that the group had finished, and why."""
        proofs = [(call.end, [call]) for call in self.find_reads("finished")] + [
            (delivery.received_at, [delivery.call])
            for follow_up in self.follow_ups
            for delivery in follow_up.deliveries
        ]
        return min(proofs, key=lambda proof: proof[0], default=(math.inf, []))


def find_groups(model: Model) -> Iterator[Group]:
    members = group_by(model.messages, lambda message: message.fields.get("group"))
    follow_ups = group_by(model.messages, lambda message: message.sender.request.get("group"))
    calls = group_by(model.get_calls(*GROUP_OPERATIONS), lambda call: call.request["group"])
    for name in calls:
        yield Group(calls[name], members[name], follow_ups[name])


def list_removals(message: Message) -> list[Call]:
    """Returns the deletions that fail the message's group."""
    return [call for call in message.deletions if not call.request.get("skip")]


def find_early_end(group: Group, end_time: float, evidence: list[Call]) -> Iterator[Violation]:
    if not any(close.start < end_time for close in group.get_calls("close_group")):
        yield Violation("a group ended before its close", evidence)
    for member in group.members:
        if member.is_added and end_time < member.earliest_end:
            yield Violation(f"a group ended before {member}", [member.sender, *evidence])


def check_group_finish(model: Model) -> Iterator[Violation]:
    for group in find_groups(model):
        finish_time, evidence = group.find_finish()
        removals = [call for member in group.members for call in list_removals(member)]
        if failures := group.find_reads("failed"):
            if evidence:
                yield Violation("a group both failed and finished", [failures[0], *evidence])
            if not removals:
                yield Violation("a group failed without a removed message", failures[:1])
            first = min(failures, key=lambda read: read.end)
            yield from find_early_end(group, first.end, [first])
        if not evidence:
            if not failures and not group.get_calls("cancel_group"):
                yield Violation("a group never ended", group.calls[-1:])
            continue
        if confirmed := [call for call in removals if call.is_applied]:
            yield Violation("a group finished despite a removed message", confirmed + evidence)
        yield from find_early_end(group, finish_time, evidence)
        if not all(follow_up.deliveries for follow_up in group.follow_ups):
            yield Violation("a finished group's follow-up was never delivered", evidence)


def check_group_close(model: Model) -> Iterator[Violation]:
    for group in find_groups(model):
        closes = group.get_calls("close_group", "cancel_group")
        for member in group.members:
            sender = member.sender
            is_late = any(close.end < sender.start for close in closes)
            if sender.operation == "enqueue" and member.is_added and is_late:
                yield Violation(f"a closed group accepted {member}", [*closes, sender])
            may_be_late = any(close.start < sender.end for close in closes)
            if sender.result.code == "GROUP_CLOSED" and (
                sender.operation == "complete" or not may_be_late
            ):
                yield Violation(f"a group refused {member}", [*closes, sender])


def check_group_cancel(model: Model) -> Iterator[Violation]:
    for group in find_groups(model):
        for cancel in (call for call in group.get_calls("cancel_group") if call.is_applied):
            if evidence := group.find_finish()[1]:
                yield Violation("a cancelled group finished", [cancel, *evidence])
            for member in group.members:
                for delivery in member.deliveries:
                    if cancel.end < delivery.call.start:
                        yield Violation(
                            f"cancelled {member} was delivered", [cancel, delivery.call]
                        )


def check_group_counts(model: Model) -> Iterator[Violation]:
    """A status includes each earlier enqueue, and that of a finished or failed group is exact."""
    for group in find_groups(model):
        added = [member for member in group.members if member.is_added]
        for read in (call for call in group.get_calls("get_group") if call.is_applied):
            counts = [read.result.response[name] for name in COUNT_FIELDS]
            minimum = sum(
                each.sender.operation == "enqueue" and each.sender.end < read.start
                for each in added
            )
            maximum = sum(
                each.sender.may_be_applied and each.sender.start < read.end
                for each in group.members
            )
            if not minimum <= sum(counts) <= maximum:
                yield Violation(f"a group counts {counts}, not {minimum} to {maximum}", [read])
            state = read.result.response["state"]
            deleted_count = sum(bool(member.deletions) for member in added)
            removed_count = sum(bool(list_removals(each)) for each in added if state == "failed")
            done_count, skipped_count = len(added) - deleted_count, deleted_count - removed_count
            expected = [0, done_count, 0, removed_count, skipped_count]
            if state in ("finished", "failed") and counts != expected:
                yield Violation(f"a {state} group counts {counts}, expected {expected}", [read])
