"""The machine-wide limit on running tests: one slot for each core, which a cluster needs."""

import fcntl
import os
from pathlib import Path

# The integration tests' `ClusterSlots` locks the same bytes.
SLOT_FILE = Path(f"/tmp/wayline-test-slots-{os.getuid()}")
CORE_COUNT = len(os.sched_getaffinity(0))


class Slots:
    """Slot `i` is a POSIX lock on byte `i` of a file, so it ends with its process."""

    def __init__(self, path: Path, slot_count: int) -> None:
        self._file = path.open("ab")
        self._slot_count = slot_count
        # POSIX locks of one process do not exclude each other.
        self._held_indexes: set[int] = set()

    def try_acquire(self, count: int) -> list[int] | None:
        """Acquires `count` slots, or all if there are fewer. Returns None if too few are free."""
        count = min(count, self._slot_count)
        indexes: list[int] = []
        # On a busy machine, the integration tests use only the lowest indexes.
        for index in reversed(range(self._slot_count)):
            if len(indexes) < count and self._try_lock(index):
                indexes.append(index)
        if len(indexes) == count:
            return indexes
        self.release(indexes)
        return None

    def release(self, indexes: list[int]) -> None:
        for index in indexes:
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, index)
            self._held_indexes.remove(index)

    def _try_lock(self, index: int) -> bool:
        if index in self._held_indexes:
            return False
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, index)
        except BlockingIOError:
            return False
        self._held_indexes.add(index)
        return True
