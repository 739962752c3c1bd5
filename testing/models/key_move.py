"""Explores every interleaving of one move of a key between two shards, and of each without a rule.

The source has up to two owners at a time. Each loads any version that the source ever had, and a
commit succeeds only on the newest. A page that was sent can arrive at any later time, repeatedly.
The destination's commits are atomic steps, because it answers a page only after its own CAS.

The key's row is a number that each write changes, or 0 after a removal. It stands for the paged
rows, the resident rows and the request records alike.
"""

import sys
from collections import deque
from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

IDLE, CLOSING, FROZEN, CLEANING = "idle", "closing", "frozen", "cleaning"
STAGING, OPEN = "staging", "open"
MAX_WRITE_COUNT = 1
MAX_LOAD_COUNT = 3
DESTINATION_ROW = -1
MAX_OWNER_COUNT = 2
MAX_ATTEMPT = 2
MAX_PAGE_COUNT = 2


class Rule(Enum):
    COMMIT_AN_ATTEMPT_BEFORE_ITS_PAGES = auto()
    IGNORE_LATE_PAGES = auto()
    REMOVE_THE_ROWS_OF_AN_EARLIER_ATTEMPT = auto()
    LIST_CHANGED_ROWS_IN_EACH_COMMIT = auto()
    COMMIT_THE_FREEZE_BEFORE_THE_LAST_PAGE = auto()
    REMOVE_ROWS_ONLY_AFTER_THE_REPLY = auto()
    IGNORE_PAGES_ONCE_OPEN = auto()


class Version(NamedTuple):
    phase: str = IDLE
    row: int = 1
    attempt: int = 0
    page_count: int = 0
    is_listed: bool = False


class Owner(NamedTuple):
    """A loaded source. `is_pending` is None until it starts an attempt."""

    base_index: int
    content: Version
    is_pending: bool | None = None
    page_count: int = 0
    is_waiting: bool = False


class Page(NamedTuple):
    attempt: int
    number: int
    row: int | None
    is_last: bool


class Destination(NamedTuple):
    phase: str = IDLE
    row: int = 0
    attempt: int = 0
    page_count: int = 0


class State(NamedTuple):
    versions: tuple[Version, ...] = (Version(),)
    owners: frozenset[Owner] = frozenset()
    pages: frozenset[Page] = frozenset()
    destination: Destination = Destination()
    acknowledged_row: int = 1
    write_count: int = 0
    load_count: int = 0


class Model(NamedTuple):
    dropped_rule: Rule | None

    def find_violation(self) -> tuple[str | None, int]:
        """Returns the first violation, and the number of states that were visited."""
        visited = {State()}
        frontier = deque(visited)
        has_finished = False
        while frontier:
            state = frontier.popleft()
            if violation := check_invariants(state):
                return violation, len(visited)
            has_finished |= state.versions[-1].phase == CLEANING
            for successor in self._list_successors(state):
                if successor not in visited:
                    visited.add(successor)
                    frontier.append(successor)
        return None if has_finished else "no move ends", len(visited)

    def _list_successors(self, state: State) -> Iterator[State]:
        if state.load_count < MAX_LOAD_COUNT and len(state.owners) < MAX_OWNER_COUNT:
            for index, version in enumerate(state.versions):
                content = version._replace(phase=FROZEN) if version.phase == CLOSING else version
                yield state._replace(
                    owners=state.owners | {Owner(index, content)}, load_count=state.load_count + 1
                )
        for owner in state.owners:
            without_owner = state._replace(owners=state.owners - {owner})
            yield without_owner
            yield from self._step_owner(without_owner, owner)
        for page in state.pages:
            yield state._replace(destination=self._accept_page(state.destination, page))
        if state.destination.phase == OPEN:
            yield state._replace(
                destination=state.destination._replace(row=DESTINATION_ROW),
                acknowledged_row=DESTINATION_ROW,
            )

    def _step_owner(self, state: State, owner: Owner) -> Iterator[State]:
        """`state` lacks `owner`, and each successor has it again."""
        content = owner.content
        is_committed = content == state.versions[owner.base_index]
        if not is_committed and owner.base_index == len(state.versions) - 1:
            yield self._commit_version(state, owner)
        if content.phase in (IDLE, CLOSING) and state.write_count < MAX_WRITE_COUNT:
            for row in (0, state.write_count + 2):
                changed = owner._replace(
                    content=content._replace(row=row),
                    is_pending=None if owner.is_pending is None else True,
                )
                yield add_owner(state._replace(write_count=state.write_count + 1), changed)
        if content.phase == IDLE:
            yield from self._step_copy(state, owner)
        if content.phase == FROZEN:
            if is_committed or self.dropped_rule is Rule.COMMIT_THE_FREEZE_BEFORE_THE_LAST_PAGE:
                last_row = content.row if content.is_listed else None
                page = Page(content.attempt, content.page_count + 1, last_row, is_last=True)
                yield add_owner(state._replace(pages=state.pages | {page}), owner)
            if is_committed and (
                state.destination.phase == OPEN
                or self.dropped_rule is Rule.REMOVE_ROWS_ONLY_AFTER_THE_REPLY
            ):
                yield add_owner(state, owner._replace(content=Version(CLEANING, row=0)))

    def _step_copy(self, state: State, owner: Owner) -> Iterator[State]:
        content = owner.content
        destination = state.destination
        if owner.is_pending is None:
            if content.attempt < MAX_ATTEMPT:
                started = content._replace(attempt=content.attempt + 1)
                # The scan finds only the rows that exist.
                yield add_owner(state, owner._replace(content=started, is_pending=content.row != 0))
        elif owner.is_waiting:
            if destination.attempt == content.attempt and destination.page_count > owner.page_count:
                yield add_owner(
                    state, owner._replace(page_count=owner.page_count + 1, is_waiting=False)
                )
        elif (
            state.versions[owner.base_index].attempt == content.attempt
            or self.dropped_rule is Rule.COMMIT_AN_ATTEMPT_BEFORE_ITS_PAGES
        ):
            if owner.page_count < MAX_PAGE_COUNT:
                row = content.row if owner.is_pending else None
                page = Page(content.attempt, owner.page_count + 1, row, is_last=False)
                yield add_owner(
                    state._replace(pages=state.pages | {page}),
                    owner._replace(is_pending=False, is_waiting=True),
                )
            if owner.page_count > 0:
                closing = content._replace(
                    phase=CLOSING, page_count=owner.page_count, is_listed=owner.is_pending
                )
                yield add_owner(state, owner._replace(content=closing))

    def _commit_version(self, state: State, owner: Owner) -> State:
        content = owner.content
        if (
            content.phase == CLOSING
            and self.dropped_rule is not Rule.LIST_CHANGED_ROWS_IN_EACH_COMMIT
        ):
            content = content._replace(is_listed=bool(owner.is_pending))
        is_serving = content.phase in (IDLE, CLOSING)
        return add_owner(
            state._replace(
                versions=(*state.versions, content),
                acknowledged_row=content.row if is_serving else state.acknowledged_row,
            ),
            owner._replace(base_index=len(state.versions), content=content),
        )

    def _accept_page(self, destination: Destination, page: Page) -> Destination:
        if destination.phase == OPEN and self.dropped_rule is not Rule.IGNORE_PAGES_ONCE_OPEN:
            return destination
        if page.attempt > destination.attempt and not page.is_last:
            keeps_rows = self.dropped_rule is Rule.REMOVE_THE_ROWS_OF_AN_EARLIER_ATTEMPT
            return Destination(row=destination.row if keeps_rows else 0, attempt=page.attempt)
        is_late = page.number <= destination.page_count
        if (
            page.attempt != destination.attempt
            or page.number > destination.page_count + 1
            or (is_late and self.dropped_rule is not Rule.IGNORE_LATE_PAGES)
        ):
            return destination
        stored = destination._replace(row=destination.row if page.row is None else page.row)
        if page.is_last:
            return stored._replace(phase=OPEN)
        return stored._replace(phase=STAGING, page_count=max(page.number, destination.page_count))


def add_owner(state: State, owner: Owner) -> State:
    return state._replace(owners=state.owners | {owner})


def check_invariants(state: State) -> str | None:
    source = state.versions[-1]
    if state.destination.phase != OPEN:
        return None if source.row == state.acknowledged_row else "no shard has the row"
    if source.phase in (IDLE, CLOSING):
        return "both shards can commit the key"
    return None if state.destination.row == state.acknowledged_row else "the key has another row"


def main() -> int:
    """Fails unless the protocol is safe with all rules, and unsafe without each one."""
    status = 0
    for dropped_rule in [None, *Rule]:
        violation, state_count = Model(dropped_rule).find_violation()
        label = f"without {dropped_rule.name}" if dropped_rule else "with all rules"
        print(f"{label}: {violation or 'safe'} ({state_count} states)", flush=True)
        if (violation is None) != (dropped_rule is None):
            status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
