"""A process that extends a worker's tasks while a handler holds the GIL, and kills the worker if
that handler is overdue.

Each worker loop has a slot of shared memory with six records. The worker writes the renewal of its
present task, its handler's child process and marker, and its open call that can deliver a task. The
backup process writes the expiry that it last obtained, and its claim of an open call, whose
delivery it then refunds. See
journal/decisions/python-client.md and journal/bugs/python/python-gil-sibling-loop.md.
"""

import contextlib
import fcntl
import functools
import itertools
import json
import logging
import math
import mmap
import os
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ._caller import MAX_ATTEMPT_TIMEOUT, Caller, Request, compute_attempt_timeout
from ._clock import read_clock
from ._errors import WaylineError
from ._notifier import Notifier
from ._process_marker import read_process_file
from ._processes import BACKUP_VARIABLE, ProcessTree, kill_tree
from ._protocol import Json, compute_expiry, encode_nack, get_single_result
from ._refunds import create_refund
from ._settings import resolve_bearer_token, resolve_tls
from ._transport import Endpoint

MAX_SLOT_COUNT = 4096
_RECORD_BYTES = 8192
_RECORDS_PER_SLOT = 6
_RENEWAL, _EXPIRY, _CALL, _CLAIM, _PROCESS, _MARKER = range(_RECORDS_PER_SLOT)
_HEARTBEAT_INDEX = MAX_SLOT_COUNT * _RECORDS_PER_SLOT
_RECORD_HEADER = struct.Struct("II")  # The CRC-32 and the length of the JSON that follows.
_POLL_INTERVAL = 0.1
_MIN_STALL_DURATION = 0.5
_MIN_STALL_PER_POLL = 0.02
# A worker that can run Python code exits by itself.
_MIN_STALL_BEFORE_KILL = 2.0
_KILL_MARGIN = 0.5
_EXIT_TIMEOUT = 2.0
_MIN_RESTART_INTERVAL = 5.0
_PROGRAM = "import sys; sys.path.append(sys.argv[1]); import wayline._backup as b; b.run_backup()"

# Popen reads a pipe until its end, so a child that is forked meanwhile would block it.
_spawn_lock = threading.RLock()
os.register_at_fork(
    before=_spawn_lock.acquire,
    after_in_parent=_spawn_lock.release,
    after_in_child=_spawn_lock.release,
)


def _write_record(memory: mmap.mmap, index: int, fields: Json) -> None:
    """Writes no fields if `fields` do not fit."""
    if len(data := json.dumps(fields).encode()) > _RECORD_BYTES - _RECORD_HEADER.size:
        data = b"{}"
    record = _RECORD_HEADER.pack(zlib.crc32(data), len(data)) + data
    memory[index * _RECORD_BYTES : index * _RECORD_BYTES + len(record)] = record


def _read_record(memory: mmap.mmap, index: int) -> Json | None:
    """Returns None for a record that was never written, and no fields for one being written."""
    checksum, size = _RECORD_HEADER.unpack_from(memory, index * _RECORD_BYTES)
    start = index * _RECORD_BYTES + _RECORD_HEADER.size
    if not (data := memory[start : start + size]):
        return None
    return json.loads(data) if zlib.crc32(data) == checksum else {}


def _sum_stall_durations(heartbeat: Json, now: float) -> float:
    """Returns the total time by which the heartbeats up to `now` have been late."""
    return float(heartbeat["stall_duration"] + max(now - heartbeat["time"] - _POLL_INTERVAL, 0))


@dataclass(frozen=True)
class KillOrder:
    """After `delay` seconds the worker's process is killed, and its task is nacked so."""

    delay: float
    error: str = ""
    refund_attempt: bool = False


NO_KILL = KillOrder(math.inf)


@dataclass
class Slot:
    memory: mmap.mmap
    index: int
    is_released: bool = False
    _call_id: str | None = None

    def publish_renewal(
        self,
        request: Request,
        ttl: float,
        expires_at: float,
        resume_timeout: float,
        kill_at: float,
        kill_order: KillOrder,
    ) -> None:
        fields = {
            "request": vars(request),
            "ttl": ttl,
            "expires_at": expires_at,
            "resume_timeout": resume_timeout,
            "kill_at": kill_at,
            "kill_order": vars(kill_order),
        }
        self._write(_RENEWAL, fields)

    def clear_renewal(self) -> None:
        self._write(_RENEWAL, {})

    def read_renewal(self) -> Json | None:
        return self._read(_RENEWAL)

    def publish_expiry(self, request: Request, expires_at: float) -> None:
        fields = {"fields": request.fields, "expires_at": expires_at}
        self._write(_EXPIRY, fields)

    def read_expiry(self, request: Request) -> float:
        record = self._read(_EXPIRY)
        return record["expires_at"] if record and record["fields"] == request.fields else -math.inf

    def publish_process(self, process_id: int | None) -> None:
        self._write(_PROCESS, {"id": process_id})

    def read_process(self) -> int | None:
        return (self._read(_PROCESS) or {}).get("id")

    def publish_marker(self, marker: str | None) -> None:
        self._write(_MARKER, {"marker": marker})

    def read_marker(self) -> str | None:
        return (self._read(_MARKER) or {}).get("marker")

    def publish_call(self, path: str, fields: Json, visibility: float) -> None:
        """Precedes each attempt of a dequeue, or of a call with `next`."""
        if not self.is_released:  # A stopped worker's last poll can outlast its slot.
            self._call_id = fields["request_id"]
            wait_end = read_clock() + fields.get("wait_ms", 0) / 1000
            call = {"path": path, "fields": fields, "visibility": visibility, "wait_end": wait_end}
            self._write(_CALL, call)

    def end_call(self) -> bool:
        """Returns whether the last call's delivery is the worker's, and not claimed."""
        self._write(_CALL, {})
        claim = self._read(_CLAIM)
        return not claim or claim["request_id"] != self._call_id

    def read_call(self) -> Json | None:
        return self._read(_CALL)

    def claim_call(self, call: Json) -> None:
        # A second write of the same claim would hide it from the worker for a moment.
        if self._read(_CLAIM) != (claim := {"request_id": call["fields"]["request_id"]}):
            self._write(_CLAIM, claim)

    def _write(self, offset: int, fields: Json) -> None:
        _write_record(self.memory, _RECORDS_PER_SLOT * self.index + offset, fields)

    def _read(self, offset: int) -> Json | None:
        return _read_record(self.memory, _RECORDS_PER_SLOT * self.index + offset)


class BackupProcess:
    """Keeps a backup process running, and shows it that this process can run Python code."""

    def __init__(self, settings: Json) -> None:
        self.used_indexes: set[int] = set()
        self._settings = settings
        self._lock = threading.Lock()
        self._notifier = Notifier()
        self._is_closed = False
        with contextlib.ExitStack() as stack:
            self._file = stack.enter_context(tempfile.TemporaryFile())
            self._file.truncate((_HEARTBEAT_INDEX + 1) * _RECORD_BYTES)
            self.memory = mmap.mmap(self._file.fileno(), 0)
            self._heartbeat = {"time": read_clock(), "stall_duration": 0.0}
            _write_record(self.memory, _HEARTBEAT_INDEX, self._heartbeat)
            self._start_process()
            threading.Thread(target=self._supervise, name="wayline-backup", daemon=True).start()
            stack.pop_all()

    def close(self) -> None:
        with self._lock, self._file:
            self._is_closed = True
            self._notifier.notify_all()
            try:
                self.process.kill()
            except PermissionError:
                # After `os.setuid`. The process exits by itself once the file is unlocked.
                fcntl.lockf(self._file, fcntl.LOCK_UN)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.process.wait(_EXIT_TIMEOUT)
            else:
                self.process.wait()

    def _start_process(self) -> None:
        self._started_at = read_clock()
        descriptor = self._file.fileno()
        # The backup process ends with this lock: at an exit or `exec`. No forked child has it.
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        settings = {**self._settings, "descriptor": descriptor, "worker_id": os.getpid()}
        with _spawn_lock:
            # In its own session, it survives a signal to the group while the worker drains.
            self._spawn_process(
                [sys.executable, "-I", "-S", "-c", _PROGRAM, str(Path(__file__).parents[1])],
                env={**os.environ, BACKUP_VARIABLE: json.dumps(settings)},
                stdin=subprocess.DEVNULL,
                pass_fds=[descriptor],
                start_new_session=True,
            )

    def _spawn_process(self, command: list[str], **options: Any) -> None:
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, **options)

    def _has_process_ended(self) -> bool:
        return self.process.poll() is not None

    def _is_needed(self) -> bool:
        return not self._is_closed

    def _supervise(self) -> None:
        heartbeat = self._heartbeat
        while self._is_needed():
            now = read_clock()
            heartbeat = {"time": now, "stall_duration": _sum_stall_durations(heartbeat, now)}
            _write_record(self.memory, _HEARTBEAT_INDEX, heartbeat)
            with self._lock:
                is_due = read_clock() >= self._started_at + _MIN_RESTART_INTERVAL
                if is_due and not self._is_closed and self._has_process_ended():
                    logger = logging.getLogger("wayline")
                    logger.warning("restarting the backup process, which has ended")
                    try:
                        self._start_process()
                    except (OSError, ValueError, subprocess.SubprocessError) as error:
                        logger.warning("the backup process could not start: %s", error)
            self._notifier.wait_for(lambda: self._is_closed, _POLL_INTERVAL)


class Backup:
    """Runs one backup process while any worker loop of a client runs."""

    def __init__(self, settings: Json | None) -> None:
        """`settings` is None if they cannot be passed to another process."""
        # The executable of a frozen application, or of a server that embeds Python, is no Python.
        is_python = Path(sys.executable or "").name.startswith(("python", "pypy"))
        is_possible = sys.platform == "linux" and is_python and not hasattr(sys, "frozen")
        self.settings = settings if is_possible else None
        # By process ID, because a forked child must use neither of its parent's.
        self._locks: dict[int, threading.Lock] = {}
        self._processes: dict[int, BackupProcess] = {}

    @contextlib.contextmanager
    def reserve_slot(self) -> Iterator[Slot | None]:
        if self.settings is None:
            yield None
            return
        process_id = os.getpid()
        with self._locks.setdefault(process_id, threading.Lock()):
            backup = self._processes.get(process_id) or BackupProcess(self.settings)
            self._processes[process_id] = backup
            if not (free_indexes := set(range(MAX_SLOT_COUNT)) - backup.used_indexes):
                raise ValueError(f"a client runs at most {MAX_SLOT_COUNT} workers at a time")
            slot = Slot(backup.memory, min(free_indexes))
            slot.clear_renewal()
            backup.used_indexes.add(slot.index)
        try:
            yield slot
        finally:
            if os.getpid() == process_id:
                with self._locks[process_id]:
                    slot.is_released = True
                    slot.clear_renewal()
                    slot.end_call()
                    backup.used_indexes.remove(slot.index)
                    if not backup.used_indexes:
                        del self._processes[process_id]
                        backup.close()


def run_backup() -> None:
    """The main function of the backup process, which ends with the worker's process."""
    # A service manager signals every process, and the worker then still drains.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    settings = json.loads(os.environ[BACKUP_VARIABLE])
    memory = mmap.mmap(settings["descriptor"], 0)
    tls, bearer_token = resolve_tls(settings["tls"]), resolve_bearer_token(settings["bearer_token"])
    endpoints = [Endpoint(name, tls, bearer_token) for name in settings["addresses"]]
    caller = Caller(endpoints, timeout=math.inf, resume_timeout=0)
    renewer = _SlotRenewer(caller, memory, settings["worker_id"])
    if settings.get("is_detached"):
        _renew_during_stalls(renewer, memory, settings)
        return
    refunder = _CallRefunder(caller, memory)
    stopper = _SubprocessStopper(memory)
    while _is_locked(settings["descriptor"]):
        refunder.refund_stalled_calls()
        renewer.start_overdue_renewals()
        if not _is_running(settings["worker_id"]):
            stopper.stop_expiring_handlers()
        stopper.end_suspensions()
        if _is_stalled(memory) and any(map(_is_kill_due, _list_slots(memory))):
            _kill_worker(settings["worker_id"])
        time.sleep(_POLL_INTERVAL)
    for slot in _list_slots(memory):  # The worker has ended, and its keys will be free.
        if marker := slot.read_marker():
            kill_tree(None, marker, session_id=slot.read_process())
    if any(map(_is_kill_due, _list_slots(memory))):
        with ThreadPoolExecutor() as executor:
            executor.map(functools.partial(_return_task, caller), _list_slots(memory))


class _SlotRenewer:
    def __init__(self, caller: Caller, memory: mmap.mmap, worker_id: int) -> None:
        self._caller = caller
        self._memory = memory
        self._worker_id = worker_id
        self._threads: dict[str, threading.Thread] = {}

    def start_overdue_renewals(self) -> None:
        self._threads = {key: thread for key, thread in self._threads.items() if thread.is_alive()}
        for slot, request in _find_overdue_renewals(self._memory):
            key = json.dumps(request.fields)
            if key not in self._threads and _is_running(self._worker_id):
                arguments = (self._caller, slot, request)
                thread = threading.Thread(target=_renew_task, args=arguments, daemon=True)
                self._threads[key] = thread
                thread.start()


def _renew_during_stalls(renewer: _SlotRenewer, memory: mmap.mmap, settings: Json) -> None:
    """A holder that can run Python code retries by itself, so an outage gets no extra load."""
    previous_duration = 0.0
    while _is_locked(settings["descriptor"]) and not _is_blocking_wait(settings["worker_id"]):
        if heartbeat := _read_record(memory, _HEARTBEAT_INDEX):
            duration = _sum_stall_durations(heartbeat, read_clock())
            if duration > previous_duration + _MIN_STALL_PER_POLL:
                renewer.start_overdue_renewals()
            previous_duration = duration
        time.sleep(_POLL_INTERVAL)


def _is_blocking_wait(holder_id: int) -> bool:
    """Returns whether the holder has inherited this orphan, and waits for it as its last child."""
    if os.getppid() != holder_id:
        return False
    threads = [f"task/{path.name}" for path in Path(f"/proc/{holder_id}/task").glob("*")]

    def is_only_child() -> bool:
        lists = [read_process_file(holder_id, f"{thread}/children") for thread in threads]
        return len(b" ".join(lists).split()) == 1

    return (
        is_only_child()
        and any(read_process_file(holder_id, f"{thread}/wchan") == b"do_wait" for thread in threads)
        and is_only_child()  # The wait can be for a child that has just started.
    )


def _is_stalled(memory: mmap.mmap) -> bool:
    heartbeat = _read_record(memory, _HEARTBEAT_INDEX)
    return bool(heartbeat and read_clock() - heartbeat["time"] > _MIN_STALL_BEFORE_KILL)


def _is_kill_due(slot: Slot) -> bool:
    """Time in suspension does not count."""
    if not (renewal := slot.read_renewal()):
        return False
    expires_at = max(renewal["expires_at"], slot.read_expiry(Request(**renewal["request"])))
    return bool(min(read_clock(), expires_at) >= renewal["kill_at"])


class _SubprocessStopper:
    """A stopped worker neither renews its tasks nor ends their handlers' processes."""

    def __init__(self, memory: mmap.mmap) -> None:
        self._memory = memory
        # By slot index: the fields of the task's renewal, and the processes.
        self._stopped_trees: dict[int, tuple[Json, ProcessTree]] = {}

    def stop_expiring_handlers(self) -> None:
        for slot in _list_slots(self._memory):
            if not (renewal := slot.read_renewal()) or not _is_expiring(slot, renewal):
                continue
            if process_id := slot.read_process():
                kill_tree(process_id, slot.read_marker(), session_id=process_id)
            elif marker := slot.read_marker():
                # If they were killed, a handler that resumes could complete without their work.
                entry = renewal["request"]["fields"], ProcessTree()
                tree = self._stopped_trees.setdefault(slot.index, entry)[1]
                tree.update_members([], marker)
                tree.send_signal(signal.SIGSTOP)

    def end_suspensions(self) -> None:
        """Continues the processes of a task that was renewed, and kills those of one that ended."""
        for index, (fields, tree) in list(self._stopped_trees.items()):
            slot = Slot(self._memory, index)
            if not (renewal := slot.read_renewal()):
                time.sleep(_POLL_INTERVAL)  # The worker may have been writing the record.
                renewal = slot.read_renewal()
            number = signal.SIGKILL
            if renewal and renewal["request"]["fields"] == fields:
                if _is_expiring(slot, renewal):
                    continue
                number = signal.SIGCONT
            tree.update_members([])
            tree.send_signal(number)
            del self._stopped_trees[index]


def _is_expiring(slot: Slot, renewal: Json) -> bool:
    expires_at = max(renewal["expires_at"], slot.read_expiry(Request(**renewal["request"])))
    return bool(read_clock() >= expires_at - min(_KILL_MARGIN, renewal["ttl"] / 3))


def _kill_worker(worker_id: int) -> None:
    # A container's first process ignores these signals, so it keeps its tasks.
    if worker_id != 1 and _is_running(worker_id):
        with contextlib.suppress(OSError):
            os.kill(worker_id, signal.SIGSTOP)  # It must not see a subprocess end first.
            os.write(2, b"wayline: killing the worker, whose handler outlasted its kill_delay\n")
        kill_tree(worker_id)


def _return_task(caller: Caller, slot: Slot) -> None:
    """The worker was killed for one task, so the attempts of its other tasks are refunded."""
    if not (renewal := slot.read_renewal()):
        return
    order = KillOrder(0, "the worker was killed because of another task", refund_attempt=True)
    if _is_kill_due(slot):
        order = KillOrder(**renewal["kill_order"])
    extension = renewal["request"]
    fields = {
        "receipts": extension["fields"]["receipts"],
        **encode_nack(0, order.error, order.refund_attempt),
    }
    path = extension["path"].rpartition("/")[0] + "/nack"
    with contextlib.suppress(WaylineError):
        caller.call_json(Request("POST", path, fields, deadline=read_clock() + renewal["ttl"]))


class _CallRefunder:
    """Refunds the deliveries whose replies a stalled worker cannot read before they expire.

    The worker clears its call and then reads the claim. This writes the claim, and reads the call
    again one poll later. So one sees the other's write, and no handler gets a refunded task.
    """

    def __init__(self, caller: Caller, memory: mmap.mmap) -> None:
        self._caller = caller
        self._memory = memory
        # Each slot's call, with the total stall duration when it was first seen.
        self._seen_calls: dict[int, tuple[Json, float]] = {}
        self._claimed_calls: dict[int, Json] = {}
        self._refunded_calls: dict[int, Json] = {}

    def refund_stalled_calls(self) -> None:
        now = read_clock()
        if not (heartbeat := _read_record(self._memory, _HEARTBEAT_INDEX)):
            return
        total_duration = _sum_stall_durations(heartbeat, now)
        for slot in _list_slots(self._memory):
            if not (call := slot.read_call()):
                continue
            if slot.index not in self._seen_calls or self._seen_calls[slot.index][0] != call:
                self._seen_calls[slot.index] = call, total_duration
            # Short stalls add up, because a reply needs the GIL many times to reach its handler.
            stall_duration = total_duration - self._seen_calls[slot.index][1]
            min_duration = max(call["visibility"] / 3, _MIN_STALL_DURATION)
            if now < call["wait_end"] or stall_duration < min_duration:
                continue
            if self._claimed_calls.get(slot.index) != call:
                slot.claim_call(call)
                self._claimed_calls[slot.index] = call
            elif self._refunded_calls.get(slot.index) != call:
                self._refunded_calls[slot.index] = call
                threading.Thread(target=self._refund_call, args=[call], daemon=True).start()

    def _refund_call(self, call: Json) -> None:
        request = Request(
            "POST",
            call["path"],
            call["fields"],
            deadline=read_clock() + call["visibility"] + MAX_ATTEMPT_TIMEOUT,
            attempt_timeout=compute_attempt_timeout(call["visibility"]),
            create_refund=functools.partial(create_refund, call["path"].rpartition("/")[0]),
        )
        with contextlib.suppress(WaylineError):
            self._caller.repeat_and_refund(request)


def _is_locked(descriptor: int) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        return True
    return False


def _list_slots(memory: mmap.mmap) -> Iterator[Slot]:
    """Yields the slots that a worker has ever reserved."""
    slots = (Slot(memory, index) for index in range(MAX_SLOT_COUNT))
    return itertools.takewhile(lambda slot: slot.read_renewal() is not None, slots)


def _find_overdue_renewals(memory: mmap.mmap) -> Iterator[tuple[Slot, Request]]:
    for slot in _list_slots(memory):
        if renewal := slot.read_renewal():
            request = Request(**renewal["request"])
            now = read_clock()
            expires_at = max(renewal["expires_at"], slot.read_expiry(request))
            request.deadline = expires_at if now < expires_at else now + MAX_ATTEMPT_TIMEOUT
            # The worker itself renews when two thirds of the TTL are left.
            if -renewal["resume_timeout"] < expires_at - now < renewal["ttl"] / 2:
                yield slot, request


def _is_running(process_id: int) -> bool:
    status = read_process_file(process_id, "stat")
    return bool(status) and status.rpartition(b")")[2].split()[0] not in (b"T", b"t")


def _renew_task(caller: Caller, slot: Slot, request: Request) -> None:
    try:
        response, sent_at = caller.call_timed(request)
        slot.publish_expiry(request, compute_expiry(sent_at, get_single_result(response)))
    except WaylineError:
        # The worker's own renewal will report the failure. This only delays the next one.
        time.sleep(request.attempt_timeout)
