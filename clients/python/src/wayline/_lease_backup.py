"""The backup process for leases, and for tasks outside `run_worker`.

Their holder can be any program, so it is not the holder's child, and renews only during a stall.
See journal/bugs/python/python-gil-plain-lease.md.
"""

import contextlib
import itertools
import json
import logging
import os
import subprocess
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any

from ._backup import MAX_SLOT_COUNT, BackupProcess, Slot
from ._clock import read_clock
from ._locks import create_reentrant_lock
from ._process_marker import read_process_file
from ._protocol import Json

_IDLE_TIMEOUT = 30.0

# By process ID, because a forked child must use none of its parent's.
_locks: dict[int, AbstractContextManager[bool, None]] = {}
# Clients with equal settings share one, because a program can create a client for each call.
_processes: dict[tuple[int, str], "_SharedProcess"] = {}


@dataclass
class _LeaseSlot(Slot):
    free_index: Callable[[int], None] | None = None

    def clear_renewal(self) -> None:
        """Frees the slot for another lease."""
        if free_index := self.free_index:
            self.free_index = None
            super().clear_renewal()
            free_index(self.index)


class _SharedProcess(BackupProcess):
    """Uses no lock for its slots, because a signal handler can acquire or release a lease."""

    def __init__(self, settings: Json, key: tuple[int, str]) -> None:
        self._key = key
        self._new_indexes = itertools.count()
        self._free_indexes: list[int] = []
        self._used_at = read_clock()
        self.is_retired = False
        super().__init__({**settings, "is_detached": True})

    def reserve_slot(self) -> Slot | None:
        """Returns None if all slots are in use, or this process is retired."""
        try:
            index = self._free_indexes.pop()
        except IndexError:
            if (index := next(self._new_indexes)) >= MAX_SLOT_COUNT:
                return None
            Slot(self.memory, index).clear_renewal()  # A scan ends at the first unwritten slot.
        self.used_indexes.add(index)
        if self.is_retired:
            self._free_index(index)
            return None
        return _LeaseSlot(self.memory, index, free_index=self._free_index)

    def _free_index(self, index: int) -> None:
        self._used_at = read_clock()
        self.used_indexes.discard(index)
        self._free_indexes.append(index)

    def _spawn_process(self, command: list[str], **options: Any) -> None:
        # As a child, it would block a program that calls `os.wait` until it has no children.
        shell_command = ["/bin/sh", "-c", '"$@" >/dev/null 2>&1 & echo $!', "sh", *command]
        self._process_id = int(subprocess.check_output(shell_command, **options))

    def _has_process_ended(self) -> bool:
        return b"wayline._backup" not in read_process_file(self._process_id, "cmdline") and (
            self._reap_process()
        )

    def _reap_process(self) -> bool:
        """A subreaper, such as a container's first process, inherits the orphan."""
        with contextlib.suppress(ChildProcessError):
            return os.waitpid(self._process_id, os.WNOHANG)[0] != 0
        return True

    def _supervise(self) -> None:
        super()._supervise()
        self._file.close()  # The process ends with the file's lock.
        self._notifier.wait_for(self._has_process_ended, _IDLE_TIMEOUT)

    def _is_needed(self) -> bool:
        if not self.used_indexes and read_clock() > self._used_at + _IDLE_TIMEOUT:
            self.is_retired = True  # It precedes the last check, so no reservation is missed.
            with _locks[os.getpid()]:
                if _processes.get(self._key) is self:
                    del _processes[self._key]
        return not self.is_retired or bool(self.used_indexes)


class LeaseBackup:
    def __init__(self, settings: Json | None) -> None:
        self._settings = settings
        variables = {name: os.getenv(name) for name in os.environ if name.startswith("WAYLINE_")}
        self._settings_key = json.dumps([settings, variables])

    def reserve_slot(self) -> Slot | None:
        """Starts the process at once, because the caller's next statement can hold the GIL."""
        while (settings := self._settings) is not None:
            key = os.getpid(), self._settings_key
            if not (process := _processes.get(key)) or process.is_retired:
                try:
                    process = _start_process(settings, key)
                except Exception as error:
                    message = "no lease is renewed while this process holds the GIL: %s"
                    logging.getLogger("wayline").warning(message, error)
                    self._settings = None
                    break
            if (slot := process.reserve_slot()) or not process.is_retired:
                return slot
        return None


def _start_process(settings: Json, key: tuple[int, str]) -> _SharedProcess:
    with _locks.setdefault(os.getpid(), create_reentrant_lock()):
        if not (process := _processes.get(key)) or process.is_retired:
            process = _processes[key] = _SharedProcess(settings, key)
        return process
