"""A process that extends a worker's tasks while a handler holds the GIL.

Each worker loop has a slot of shared memory with two records: the renewal of its present task, and
the expiry that the backup process last obtained for it. See journal/python-client.md.
"""

import contextlib
import json
import math
import mmap
import os
import struct
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from ._caller import MAX_ATTEMPT_TIMEOUT, Caller, Request
from ._clock import read_clock
from ._errors import WaylineError
from ._protocol import Json, compute_expiry, get_single_result
from ._settings import resolve_bearer_token, resolve_tls
from ._transport import Endpoint

_MAX_SLOT_COUNT = 4096
_RECORD_BYTES = 8192
_RECORD_HEADER = struct.Struct("II")  # The CRC-32 and the length of the JSON that follows.
_POLL_INTERVAL = 0.1
_PROGRAM = "import sys; sys.path.append(sys.argv[1]); import wayline._backup as b; b.run_backup()"


def _write_record(memory: mmap.mmap, index: int, fields: Json) -> None:
    data = json.dumps(fields).encode()
    record = _RECORD_HEADER.pack(zlib.crc32(data), len(data)) + data
    memory[index * _RECORD_BYTES : index * _RECORD_BYTES + len(record)] = record


def _read_record(memory: mmap.mmap, index: int) -> Json | None:
    """Returns None for a record that was never written, and no fields for one being written."""
    checksum, size = _RECORD_HEADER.unpack_from(memory, index * _RECORD_BYTES)
    start = index * _RECORD_BYTES + _RECORD_HEADER.size
    if not (data := memory[start : start + size]):
        return None
    return json.loads(data) if zlib.crc32(data) == checksum else {}


@dataclass
class Slot:
    memory: mmap.mmap
    index: int

    def publish_renewal(
        self,
        request: Request,
        ttl: float,
        expires_at: float,
        resume_timeout: float,
        timeout_at: float,
    ) -> None:
        fields = {
            "request": vars(request),
            "ttl": ttl,
            "expires_at": expires_at,
            "resume_timeout": resume_timeout,
            "timeout_at": timeout_at,
        }
        _write_record(self.memory, 2 * self.index, fields)

    def clear_renewal(self) -> None:
        _write_record(self.memory, 2 * self.index, {})

    def read_renewal(self) -> Json | None:
        return _read_record(self.memory, 2 * self.index)

    def publish_expiry(self, request: Request, expires_at: float) -> None:
        fields = {"fields": request.fields, "expires_at": expires_at}
        _write_record(self.memory, 2 * self.index + 1, fields)

    def read_expiry(self, request: Request) -> float:
        record = _read_record(self.memory, 2 * self.index + 1)
        return record["expires_at"] if record and record["fields"] == request.fields else -math.inf


class _BackupProcess:
    def __init__(self, settings: Json) -> None:
        self.used_indexes: set[int] = set()
        with tempfile.TemporaryFile() as file:
            descriptor = file.fileno()
            os.ftruncate(descriptor, 2 * _MAX_SLOT_COUNT * _RECORD_BYTES)
            self.memory = mmap.mmap(descriptor, 0)
            settings = {**settings, "descriptor": descriptor, "worker_id": os.getpid()}
            # In its own session, it survives a signal to the group while the worker drains.
            self.process = subprocess.Popen(
                [sys.executable, "-I", "-S", "-c", _PROGRAM, Path(__file__).parents[1]],
                env={**os.environ, "WAYLINE_BACKUP_SETTINGS": json.dumps(settings)},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[descriptor],
                start_new_session=True,
            )


class Backup:
    """Runs one backup process while any worker loop of a client runs."""

    def __init__(self, settings: Json | None) -> None:
        """`settings` is None if they cannot be passed to another process."""
        # The executable of a frozen application is the application itself.
        is_possible = sys.platform == "linux" and sys.executable and not hasattr(sys, "frozen")
        self._settings = settings if is_possible else None
        # By process ID, because a forked child must use neither of its parent's.
        self._locks: dict[int, threading.Lock] = {}
        self._processes: dict[int, _BackupProcess] = {}

    @contextlib.contextmanager
    def reserve_slot(self) -> Iterator[Slot | None]:
        if self._settings is None:
            yield None
            return
        process_id = os.getpid()
        with self._locks.setdefault(process_id, threading.Lock()):
            backup = self._processes.get(process_id) or _BackupProcess(self._settings)
            self._processes[process_id] = backup
            if not (free_indexes := set(range(_MAX_SLOT_COUNT)) - backup.used_indexes):
                raise ValueError(f"a client runs at most {_MAX_SLOT_COUNT} workers at a time")
            slot = Slot(backup.memory, min(free_indexes))
            slot.clear_renewal()
            backup.used_indexes.add(slot.index)
        try:
            yield slot
        finally:
            if os.getpid() == process_id:
                with self._locks[process_id]:
                    slot.clear_renewal()
                    backup.used_indexes.remove(slot.index)
                    if not backup.used_indexes:
                        del self._processes[process_id]
                        backup.process.kill()
                        backup.process.wait()


def run_backup() -> None:
    """The main function of the backup process, which ends with the worker's process."""
    settings = json.loads(os.environ["WAYLINE_BACKUP_SETTINGS"])
    memory = mmap.mmap(settings["descriptor"], 0)
    tls, bearer_token = resolve_tls(settings["tls"]), resolve_bearer_token(settings["bearer_token"])
    endpoints = [Endpoint(name, tls, bearer_token) for name in settings["addresses"]]
    caller = Caller(endpoints, timeout=math.inf, resume_timeout=0)
    threads: dict[str, threading.Thread] = {}
    while os.getppid() == settings["worker_id"]:
        threads = {receipt: thread for receipt, thread in threads.items() if thread.is_alive()}
        for slot, request in _find_overdue_renewals(memory):
            (receipt,) = request.fields["receipts"]
            if receipt not in threads and _is_running(settings["worker_id"]):
                arguments = (caller, slot, request)
                threads[receipt] = threading.Thread(target=_renew_task, args=arguments, daemon=True)
                threads[receipt].start()
        time.sleep(_POLL_INTERVAL)


def _find_overdue_renewals(memory: mmap.mmap) -> Iterator[tuple[Slot, Request]]:
    for index in range(_MAX_SLOT_COUNT):
        slot = Slot(memory, index)
        if (renewal := slot.read_renewal()) is None:
            return
        if renewal:
            request = Request(**renewal["request"])
            now = read_clock()
            expires_at = max(renewal["expires_at"], slot.read_expiry(request))
            request.deadline = expires_at if now < expires_at else now + MAX_ATTEMPT_TIMEOUT
            # The worker itself renews when two thirds of the TTL are left.
            is_overdue = -renewal["resume_timeout"] < expires_at - now < renewal["ttl"] / 2
            if is_overdue and min(now, expires_at) < renewal["timeout_at"]:
                yield slot, request


def _is_running(process_id: int) -> bool:
    try:
        status = Path(f"/proc/{process_id}/stat").read_bytes()
    except OSError:
        return False
    return status.rpartition(b")")[2].split()[0] not in (b"T", b"t")


def _renew_task(caller: Caller, slot: Slot, request: Request) -> None:
    try:
        response, sent_at = caller.call_timed(request)
        slot.publish_expiry(request, compute_expiry(sent_at, get_single_result(response)))
    except WaylineError:
        # The worker's own renewal will report the failure. This only delays the next one.
        time.sleep(request.attempt_timeout)
