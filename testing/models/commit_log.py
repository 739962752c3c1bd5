"""Explores every interleaving of the commit log's protocol, with all rules and without each one.

One writer logs two roots. Other servers take either root over, from any version that it ever had.
A read of a slot returns any value that the slot ever had. A write is applied at any later time.

A read, a refusal and an expiry are commits too. So the first invariant, that the store has every
acknowledged version, also says that none of them is confirmed after another owner has committed.
"""

import sys
from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple, TypeVar

ROOTS = (0, 1)
EMPTY, ENTRY, FENCE = "-", "E", "F"
MAX_IN_FLIGHT_COUNT = 2
T = TypeVar("T")


class Rule(Enum):
    ACKNOWLEDGE_ONLY_A_PREFIX = auto()
    FIND_THE_END_BY_A_FENCE = auto()
    RECOVER_BY_CAS_ON_THE_VERSION_READ = auto()
    DELETE_A_FENCE_ONLY_AFTER_THE_CLOSE = auto()
    LOG_ONLY_AFTER_THE_ATTACH_IS_PROVED = auto()
    LOG_NOTHING_ONCE_A_DETACH_BEGINS = auto()
    TRUNCATE_BELOW_EVERY_ROOT = auto()
    TRUNCATE_ONLY_AFTER_THE_CHECKPOINT_IS_PROVED = auto()
    SWEEP_BY_CONFIRMED_POSITIONS = auto()
    CHECK_THE_ROLLBACK_MARKER_FOR_EACH_ENTRY = auto()
    CLOSE_THE_LOG_AFTER_AN_OUTAGE = auto()


class Scenario(NamedTuple):
    """The bounds of one exploration."""

    entry_count: int
    root_write_count: int
    takeover_count: int
    has_truncation: bool = False
    has_sweep: bool = False
    has_rollback: bool = False
    # The store restarts without an entry, but with the newest rollback marker.
    has_hole: bool = False


class Version(NamedTuple):
    """A root object. `first_slot` is None if it names no log."""

    sequence: int
    first_slot: int | None
    is_taken_over: bool = False


class Member(NamedTuple):
    """What the writer knows of a root. `pending` is a CAS on the version `version_index`."""

    sequence: int = 0
    acknowledged_sequence: int = 0
    version_index: int = 0
    is_logging: bool = True
    pending: Version | None = None


class Takeover(NamedTuple):
    root: int
    version_index: int
    slot: int
    sequence: int
    has_end: bool


class State(NamedTuple):
    slots: tuple[str, ...]
    slot_histories: tuple[frozenset[str], ...]
    versions: tuple[tuple[Version, ...], ...] = ((Version(0, 0),),) * len(ROOTS)
    members: tuple[Member, ...] = (Member(),) * len(ROOTS)
    # For each entry that the writer has built: the sequence that it gives each root, or 0.
    entries: tuple[tuple[int, ...], ...] = ()
    acknowledged_slots: frozenset[int] = frozenset()
    root_write_count: int = 0
    takeovers: tuple[Takeover, ...] = ()
    takeover_count: int = 0
    # The number of entries that had been built when the store went back.
    rollback_slot: int | None = None
    # The writer builds and acknowledges no further entry.
    is_closed: bool = False
    has_hole: bool = False


def replace_at(values: tuple[T, ...], index: int, value: T) -> tuple[T, ...]:
    return (*values[:index], value, *values[index + 1 :])


def store_slot(state: State, slot: int, value: str) -> State:
    return state._replace(
        slots=replace_at(state.slots, slot, value),
        slot_histories=replace_at(state.slot_histories, slot, state.slot_histories[slot] | {value}),
    )


def store_version(state: State, root: int, version: Version) -> State:
    versions = replace_at(state.versions, root, (*state.versions[root], version))
    return state._replace(versions=versions)


def set_member(state: State, root: int, member: Member) -> State:
    return state._replace(members=replace_at(state.members, root, member))


def replay_entry(state: State, slot: int, root: int, sequence: int) -> int:
    """A change applies only to the version before it."""
    return sequence + 1 if state.entries[slot][root] == sequence + 1 else sequence


class Model:
    def __init__(self, scenario: Scenario, dropped_rule: Rule | None) -> None:
        self.scenario = scenario
        self.dropped_rule = dropped_rule

    def find_violation(self) -> tuple[str | None, int]:
        """Returns the first violated invariant, and the number of states that were visited."""
        slot_count = self.scenario.entry_count + 1
        start = State((EMPTY,) * slot_count, (frozenset(EMPTY),) * slot_count)
        visited, queue = {start}, [start]
        for state in queue:
            if violation := self._check_invariants(state):
                return violation, len(visited)
            for successor in self._list_successors(state):
                if successor not in visited:
                    visited.add(successor)
                    queue.append(successor)
        return None, len(visited)

    def _check_invariants(self, state: State) -> str | None:
        if state.rollback_slot is not None:
            is_late = any(slot >= state.rollback_slot for slot in state.acknowledged_slots)
            return "acknowledges an entry from after a rollback" if is_late else None
        for root in ROOTS:
            sequence, slot, _ = state.versions[root][-1]
            while slot is not None and state.slots[slot] == ENTRY:
                sequence = replay_entry(state, slot, root, sequence)
                slot += 1
            if sequence < state.members[root].acknowledged_sequence:
                return "loses an acknowledged version"
        return None

    def _list_successors(self, state: State) -> Iterator[State]:
        yield from self._build_entries(state)
        yield from self._write_entries(state)
        for root in ROOTS:
            yield from self._write_root(state, root)
        yield from self._start_takeovers(state)
        for index, takeover in enumerate(state.takeovers):
            others = state.takeovers[:index] + state.takeovers[index + 1 :]
            for successor, continued in self._continue_takeover(state, takeover):
                takeovers = others if continued is None else tuple(sorted((*others, continued)))
                yield successor._replace(takeovers=takeovers)
        for slot, value in enumerate(state.slots):
            if value != EMPTY and (self._may_truncate(state, slot) or self._may_sweep(state, slot)):
                yield store_slot(state, slot, EMPTY)
        if self.scenario.has_sweep and FENCE in state.slots:
            yield state._replace(is_closed=True)
        if self.scenario.has_rollback and state.rollback_slot is None:
            yield state._replace(
                slots=(EMPTY,) * len(state.slots), rollback_slot=len(state.entries)
            )
        if self.scenario.has_hole and not state.has_hole:
            yield from self._lose_entries(state)

    def _lose_entries(self, state: State) -> Iterator[State]:
        """Only the versions that are acknowledged after the restart must survive."""
        restarted = state._replace(
            members=tuple(member._replace(acknowledged_sequence=0) for member in state.members),
            is_closed=self.dropped_rule is not Rule.CLOSE_THE_LOG_AFTER_AN_OUTAGE,
            has_hole=True,
        )
        for slot in state.acknowledged_slots:
            yield store_slot(restarted, slot, EMPTY)

    def _build_entries(self, state: State) -> Iterator[State]:
        if state.is_closed:
            return
        in_flight_count = len(state.entries) - len(state.acknowledged_slots)
        if len(state.entries) < self.scenario.entry_count and in_flight_count < MAX_IN_FLIGHT_COUNT:
            for root, member in enumerate(state.members):
                if member.is_logging:
                    entry = replace_at((0,) * len(ROOTS), root, member.sequence + 1)
                    built = set_member(state, root, member._replace(sequence=entry[root]))
                    yield built._replace(entries=(*state.entries, entry))

    def _write_entries(self, state: State) -> Iterator[State]:
        for slot, entry in enumerate(state.entries):
            # Also a late copy, after the slot has been deleted.
            if state.slots[slot] == EMPTY:
                yield store_slot(state, slot, ENTRY)
            is_next = slot == len(state.acknowledged_slots)
            # The marker's check starts with the entry, and a create succeeds on any store.
            is_checked = state.rollback_slot is None or slot < state.rollback_slot
            if (
                ENTRY in state.slot_histories[slot]
                and not state.is_closed
                and (is_next or self.dropped_rule is Rule.ACKNOWLEDGE_ONLY_A_PREFIX)
                and (
                    is_checked or self.dropped_rule is Rule.CHECK_THE_ROLLBACK_MARKER_FOR_EACH_ENTRY
                )
            ):
                members = tuple(
                    member._replace(
                        acknowledged_sequence=max(member.acknowledged_sequence, sequence)
                    )
                    for member, sequence in zip(state.members, entry, strict=True)
                )
                yield state._replace(
                    members=members, acknowledged_slots=state.acknowledged_slots | {slot}
                )

    def _write_root(self, state: State, root: int) -> Iterator[State]:
        member, versions = state.members[root], state.versions[root]
        if member.pending is None:
            if state.root_write_count < self.scenario.root_write_count:
                counted = state._replace(root_write_count=state.root_write_count + 1)
                for started in self._start_root_writes(member, len(state.entries)):
                    yield set_member(counted, root, started)
        elif len(versions) == member.version_index + 1:
            yield store_version(state, root, member.pending)
        elif versions[member.version_index + 1] == member.pending:
            proved = Member(
                member.sequence,
                max(member.acknowledged_sequence, member.pending.sequence),
                member.version_index + 1,
                member.pending.first_slot is not None,
            )
            yield set_member(state, root, proved)

    def _start_root_writes(self, member: Member, next_slot: int) -> Iterator[Member]:
        sequence = member.sequence + 1
        if member.is_logging:
            # A checkpoint, during which the root goes on logging.
            yield member._replace(pending=Version(member.sequence, next_slot))
            # A detach, as for a move. The writer goes on with the other root.
            yield member._replace(
                sequence=sequence,
                pending=Version(sequence, None),
                is_logging=self.dropped_rule is Rule.LOG_NOTHING_ONCE_A_DETACH_BEGINS,
            )
        else:
            yield member._replace(
                sequence=sequence,
                pending=Version(sequence, next_slot),
                is_logging=self.dropped_rule is Rule.LOG_ONLY_AFTER_THE_ATTACH_IS_PROVED,
            )

    def _start_takeovers(self, state: State) -> Iterator[State]:
        if state.takeover_count == self.scenario.takeover_count:
            return
        for root in ROOTS:
            for index, (sequence, first_slot, is_taken_over) in enumerate(state.versions[root]):
                if not is_taken_over:
                    takeover = Takeover(root, index, first_slot or 0, sequence, first_slot is None)
                    yield state._replace(
                        takeovers=tuple(sorted((*state.takeovers, takeover))),
                        takeover_count=state.takeover_count + 1,
                    )

    def _continue_takeover(
        self, state: State, takeover: Takeover
    ) -> Iterator[tuple[State, Takeover | None]]:
        root, version_index, slot, sequence, has_end = takeover
        if has_end:
            is_newest = version_index == len(state.versions[root]) - 1
            if is_newest or self.dropped_rule is Rule.RECOVER_BY_CAS_ON_THE_VERSION_READ:
                yield store_version(state, root, Version(sequence, None, is_taken_over=True)), None
            return
        # A fence further on stops a writer that runs ahead of the reads.
        for fence_slot in range(slot, len(state.slots)):
            if state.slots[fence_slot] == EMPTY:
                yield store_slot(state, fence_slot, FENCE), takeover
        for value in state.slot_histories[slot]:
            if value == ENTRY:
                replayed = replay_entry(state, slot, root, sequence)
                yield state, takeover._replace(slot=slot + 1, sequence=replayed)
            elif value == FENCE or self.dropped_rule is Rule.FIND_THE_END_BY_A_FENCE:
                yield state, takeover._replace(has_end=True)

    def _may_truncate(self, state: State, slot: int) -> bool:
        """Returns whether the writer may delete `slot`."""
        if not self.scenario.has_truncation or slot not in state.acknowledged_slots:
            return False
        return not any(
            self._is_pinned(state, root, slot)
            for root in ROOTS
            if state.entries[slot][root] or self.dropped_rule is not Rule.TRUNCATE_BELOW_EVERY_ROOT
        )

    def _is_pinned(self, state: State, root: int, slot: int) -> bool:
        """Returns whether a version of `root` that the writer has proved, or sent, needs `slot`."""
        member = state.members[root]
        versions = [state.versions[root][member.version_index]]
        if member.pending is not None:
            if self.dropped_rule is Rule.TRUNCATE_ONLY_AFTER_THE_CHECKPOINT_IS_PROVED:
                versions.clear()
            versions.append(member.pending)
        return any(needs_slot(version, slot) for version in versions)

    def _may_sweep(self, state: State, slot: int) -> bool:
        """Returns whether any server may delete `slot`, after it has asked each root's owner."""
        is_read_as_entry = ENTRY in state.slot_histories[slot]
        if not self.scenario.has_sweep or not (
            is_read_as_entry
            or state.is_closed
            or self.dropped_rule is Rule.DELETE_A_FENCE_ONLY_AFTER_THE_CLOSE
        ):
            return False
        if self.dropped_rule is Rule.SWEEP_BY_CONFIRMED_POSITIONS:
            return all(
                not all(needs_slot(version, slot) for version in versions)
                for versions in state.versions
            )
        return all(
            state.versions[root][-1].is_taken_over or not self._is_pinned(state, root, slot)
            for root in ROOTS
        )


def needs_slot(version: Version, slot: int) -> bool:
    return version.first_slot is not None and version.first_slot <= slot


TAKEOVERS = Scenario(entry_count=2, root_write_count=1, takeover_count=2, has_sweep=True)
MOVES = Scenario(entry_count=2, root_write_count=2, takeover_count=1, has_sweep=True)
TRUNCATION = Scenario(entry_count=2, root_write_count=2, takeover_count=1, has_truncation=True)
ROLLBACK = Scenario(entry_count=2, root_write_count=1, takeover_count=0, has_rollback=True)
HOLE = Scenario(entry_count=2, root_write_count=2, takeover_count=0, has_hole=True)

RULES_BY_SCENARIO = {
    TAKEOVERS: [
        Rule.ACKNOWLEDGE_ONLY_A_PREFIX,
        Rule.FIND_THE_END_BY_A_FENCE,
        Rule.RECOVER_BY_CAS_ON_THE_VERSION_READ,
        Rule.DELETE_A_FENCE_ONLY_AFTER_THE_CLOSE,
    ],
    MOVES: [
        Rule.LOG_ONLY_AFTER_THE_ATTACH_IS_PROVED,
        Rule.LOG_NOTHING_ONCE_A_DETACH_BEGINS,
        Rule.SWEEP_BY_CONFIRMED_POSITIONS,
    ],
    TRUNCATION: [Rule.TRUNCATE_BELOW_EVERY_ROOT, Rule.TRUNCATE_ONLY_AFTER_THE_CHECKPOINT_IS_PROVED],
    ROLLBACK: [Rule.CHECK_THE_ROLLBACK_MARKER_FOR_EACH_ENTRY],
    HOLE: [Rule.CLOSE_THE_LOG_AFTER_AN_OUTAGE],
}


def main() -> int:
    """Fails unless each scenario is safe with all rules, and unsafe without each of its own."""
    status = 0
    for scenario, rules in RULES_BY_SCENARIO.items():
        print(scenario)
        for dropped_rule in [None, *rules]:
            violation, state_count = Model(scenario, dropped_rule).find_violation()
            label = f"without {dropped_rule.name}" if dropped_rule else "with all rules"
            print(f"  {label}: {violation or 'safe'} ({state_count} states)", flush=True)
            if (violation is None) != (dropped_rule is None):
                status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
