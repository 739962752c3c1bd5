"""Finds and signals trees of processes."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from ._gevent import is_gevent_active
from ._process_marker import has_marker, has_variable, read_process_file

BACKUP_VARIABLE = "WAYLINE_BACKUP_SETTINGS"
_POLL_INTERVAL = 0.02
_READ_BYTES = 4096


class _Process(NamedTuple):
    parent_id: int
    session_id: int  # 0 if the system does not list it.
    started_at: bytes  # It tells a process from a later one with its ID.


class ThreadChildren:
    """The children of the thread that creates it."""

    def __init__(self) -> None:
        # All greenlets share one thread.
        self._path = (
            None if is_gevent_active() else f"/proc/self/task/{threading.get_native_id()}/children"
        )

    def list_ids(self) -> set[int]:
        data = b""
        if self._path:
            with contextlib.suppress(OSError):  # Each task lists them, and `open` is slower.
                descriptor = os.open(self._path, os.O_RDONLY)
                try:
                    while chunk := os.read(descriptor, _READ_BYTES):
                        data += chunk
                finally:
                    os.close(descriptor)
        return set(map(int, data.split()))


def _list_processes() -> dict[int, _Process]:
    """Omits zombies, which do no work."""
    if sys.platform == "linux":
        rows = [
            [path.name.encode(), fields[0], fields[1], fields[19], fields[3]]
            for path in Path("/proc").iterdir()
            if path.name.isdigit()
            and (fields := read_process_file(int(path.name), "stat").rpartition(b")")[2].split())
        ]
    else:
        command = ["ps", "-A", "-opid=", "-ostate=", "-oppid=", "-olstart="]
        lines = subprocess.check_output(command).splitlines()
        rows = [[*line.split(maxsplit=3), b"0"] for line in lines]
    return {
        int(row[0]): _Process(int(row[2]), int(row[4]), row[3])
        for row in rows
        if row[1][:1] not in b"ZX"
    }


class ProcessTree:
    """Remembers its members, because one whose parent ends is no longer a descendant."""

    def __init__(self) -> None:
        self._members: dict[int, _Process] = {}

    def __bool__(self) -> bool:
        return bool(self._members)

    def update_members(
        self, root_ids: Iterable[int], marker: str | None = None, session_id: int | None = None
    ) -> None:
        """Drops ended members. Adds `root_ids`, the processes that have `marker` or `session_id`,
        and all descendants, except this process and backup processes.
        """
        processes = _list_processes()
        child_ids = defaultdict(list)
        remaining_ids = [process_id for process_id in root_ids if process_id in processes]
        for process_id, process in processes.items():
            child_ids[process.parent_id].append(process_id)
            member = self._members.get(process_id)
            if (
                (member and member.started_at == process.started_at)
                or process.session_id == session_id
                or (marker and has_marker(process_id, marker))
            ):
                remaining_ids.append(process_id)
        members = {}
        while remaining_ids:
            process_id = remaining_ids.pop()
            remaining_ids += child_ids.pop(process_id, [])
            if process_id != os.getpid() and not has_variable(process_id, f"{BACKUP_VARIABLE}="):
                members[process_id] = processes[process_id]
        self._members = members

    def send_signal(self, number: int) -> bool:
        """Returns False if a member belongs to another user."""
        is_permitted = True
        # A shell would start its next command if its child were signalled first.
        for process_id in sorted(self._members, key=self._count_ancestors):
            try:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, number)
            except PermissionError:
                is_permitted = False
        return is_permitted

    def _count_ancestors(self, process_id: int) -> int:
        members = self._members.copy()  # A listing is no snapshot, so reused IDs can form a cycle.
        while member := members.pop(process_id, None):
            process_id = member.parent_id
        return len(self._members) - len(members)


def kill_tree(
    root_id: int | None, marker: str | None = None, session_id: int | None = None
) -> None:
    """Kills `root_id`, the processes that have `marker` or `session_id` and all their descendants,
    except this process, and waits until they have ended.
    """
    tree = ProcessTree()
    tree.update_members([root_id] if root_id else [], marker, session_id)
    while tree and tree.send_signal(signal.SIGKILL):
        time.sleep(_POLL_INTERVAL)
        tree.update_members([], marker, session_id)
