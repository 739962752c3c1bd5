"""Explores every interleaving of one move of a key between two shards, and of each without a rule.

The source has up to two owners at a time, and a commit succeeds only on the newest version.
An owner that loads and then waits stands for one that loads an old version.
A page that was sent can arrive at any later time, repeatedly.
The destination's commits are atomic steps, because it answers a page only after its own CAS.

The key's row is a number that each write changes, or 0 after a removal. It stands for the paged
rows, the resident rows and the request records alike.
"""

import sys
from collections import deque
from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

IDLE, COPYING, CLOSING, FROZEN, CLEANING = "idle", "copying", "closing", "frozen", "cleaning"
STAGING, OPEN = "staging", "open"
SERVING_PHASES = (IDLE, COPYING, CLOSING)
MAX_WRITE_COUNT = 1
MAX_LOAD_COUNT = 3
MAX_OWNER_COUNT = 2
DESTINATION_ROW = -1
MAX_ATTEMPT = 2
MAX_PAGE_COUNT = 2


class Rule(Enum):
    COMMIT_BEFORE_EACH_PAGE = auto()
    LIST_A_ROW_UNTIL_ITS_PAGE_IS_CONFIRMED = auto()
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
    page_number: int = 0
    sent_page_number: int = 0
    is_listed: bool = False


class Page(NamedTuple):
    attempt: int
    number: int
    previous_number: int
    row: int | None
    is_last: bool


class Owner(NamedTuple):
    """A loaded source. A row is pending if it is listed and is not in `open_page`."""

    base: Version
    content: Version
    is_pending: bool
    open_page: Page | None = None
    is_current: bool = True


class Destination(NamedTuple):
    phase: str = IDLE
    row: int = 0
    attempt: int = 0
    page_number: int = 0


class State(NamedTuple):
    version: Version = Version()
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
            has_finished |= state.version.phase == CLEANING
            for successor in self._list_successors(state):
                if successor not in visited:
                    visited.add(successor)
                    frontier.append(successor)
        return None if has_finished else "no move ends", len(visited)

    def _list_successors(self, state: State) -> Iterator[State]:
        if state.load_count < MAX_LOAD_COUNT and len(state.owners) < MAX_OWNER_COUNT:
            version = state.version
            content = version._replace(phase=FROZEN) if version.phase == CLOSING else version
            loaded = state._replace(load_count=state.load_count + 1)
            yield add_owner(loaded, Owner(version, content, content.is_listed))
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
        is_committed = content == owner.base
        if not is_committed and owner.is_current:
            yield self._commit_version(state, owner)
        if content.phase in SERVING_PHASES and state.write_count < MAX_WRITE_COUNT:
            is_pending = content.phase != IDLE
            is_listed = (
                is_pending and self.dropped_rule is not Rule.LIST_CHANGED_ROWS_IN_EACH_COMMIT
            )
            for row in (0, state.write_count + 2):
                changed = owner._replace(
                    content=content._replace(row=row, is_listed=is_listed or content.is_listed),
                    is_pending=is_pending,
                )
                yield add_owner(state._replace(write_count=state.write_count + 1), changed)
        if content.phase == IDLE and content.attempt < MAX_ATTEMPT:
            # The scan finds only the rows that exist.
            started = Version(COPYING, content.row, content.attempt + 1, is_listed=content.row != 0)
            yield add_owner(state, owner._replace(content=started, is_pending=started.is_listed))
        if content.phase == COPYING:
            yield from self._step_copy(state, owner)
        if content.phase == FROZEN:
            if is_committed or self.dropped_rule is Rule.COMMIT_THE_FREEZE_BEFORE_THE_LAST_PAGE:
                page = create_page(content, has_row=content.is_listed, is_last=True)
                yield add_owner(state._replace(pages=state.pages | {page}), owner)
            if is_committed and (
                state.destination.phase == OPEN
                or self.dropped_rule is Rule.REMOVE_ROWS_ONLY_AFTER_THE_REPLY
            ):
                yield add_owner(state, owner._replace(content=Version(CLEANING, row=0)))

    def _step_copy(self, state: State, owner: Owner) -> Iterator[State]:
        content, page = owner.content, owner.open_page
        if content.attempt < MAX_ATTEMPT and page in state.pages:
            abandoned = Version(IDLE, content.row, content.attempt)
            yield add_owner(
                state, owner._replace(content=abandoned, is_pending=False, open_page=None)
            )
        if page is None:
            if max(content.sent_page_number, len(state.pages)) < MAX_PAGE_COUNT:
                page = create_page(content, has_row=owner.is_pending, is_last=False)
                keeps_listing = self.dropped_rule is not Rule.LIST_A_ROW_UNTIL_ITS_PAGE_IS_CONFIRMED
                sending = content._replace(
                    sent_page_number=page.number, is_listed=content.is_listed and keeps_listing
                )
                yield add_owner(
                    state, owner._replace(content=sending, is_pending=False, open_page=page)
                )
            return
        is_committed = (owner.base.attempt, owner.base.sent_page_number) == page[:2]
        if page not in state.pages:
            if is_committed or self.dropped_rule is Rule.COMMIT_BEFORE_EACH_PAGE:
                yield add_owner(state._replace(pages=state.pages | {page}), owner)
        elif (
            state.destination.attempt == page.attempt
            and state.destination.page_number >= page.number
        ):
            for phase in (COPYING, CLOSING):
                confirmed = content._replace(
                    phase=phase,
                    page_number=page.number,
                    is_listed=content.is_listed and owner.is_pending,
                )
                yield add_owner(state, owner._replace(content=confirmed, open_page=None))

    def _commit_version(self, state: State, owner: Owner) -> State:
        content = owner.content
        is_serving = content.phase in SERVING_PHASES
        return add_owner(
            state._replace(
                version=content,
                owners=frozenset(other._replace(is_current=False) for other in state.owners),
                acknowledged_row=content.row if is_serving else state.acknowledged_row,
            ),
            owner._replace(base=content),
        )

    def _accept_page(self, destination: Destination, page: Page) -> Destination:
        if destination.phase == OPEN and self.dropped_rule is not Rule.IGNORE_PAGES_ONCE_OPEN:
            return destination
        if page.attempt > destination.attempt and not page.is_last:
            keeps_rows = self.dropped_rule is Rule.REMOVE_THE_ROWS_OF_AN_EARLIER_ATTEMPT
            return Destination(row=destination.row if keeps_rows else 0, attempt=page.attempt)
        is_late = page.number <= destination.page_number
        if (
            page.attempt != destination.attempt
            or page.previous_number > destination.page_number
            or (is_late and self.dropped_rule is not Rule.IGNORE_LATE_PAGES)
        ):
            return destination
        stored = destination._replace(row=destination.row if page.row is None else page.row)
        if page.is_last:
            return stored._replace(phase=OPEN)
        return stored._replace(phase=STAGING, page_number=max(page.number, destination.page_number))


def create_page(source: Version, *, has_row: bool, is_last: bool) -> Page:
    row = source.row if has_row else None
    return Page(source.attempt, source.sent_page_number + 1, source.page_number, row, is_last)


def add_owner(state: State, owner: Owner) -> State:
    return state._replace(owners=state.owners | {owner})


def check_invariants(state: State) -> str | None:
    source = state.version
    if state.destination.phase != OPEN:
        return None if source.row == state.acknowledged_row else "no shard has the row"
    if source.phase in SERVING_PHASES:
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
