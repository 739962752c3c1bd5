"""Handles for held keys."""

import contextlib
import itertools
import math
import os
import threading
import weakref
from collections.abc import Callable
from dataclasses import replace
from types import TracebackType

from . import _state
from ._caller import Caller, Request
from ._clock import read_clock
from ._errors import (
    AccessDeniedError,
    OutcomeUnknownError,
    UnavailableError,
    VersionMismatchError,
    WaylineError,
)
from ._lease_backup import LeaseBackup
from ._locks import create_reentrant_lock
from ._models import State, StateInfo
from ._protocol import Json, compute_wait_deadline
from ._renewer import Renewer, logger

# Left to a first write without a sequence, by a program that was given the token.
_UNORDERED_SEQUENCE = 1


class _LastWrite(threading.local):
    """A write sees by it that a signal handler has written since the write began."""

    sequence = 0


class LeaseHandle:
    """What a `Lease` and a `Task` share: a lease that renews itself, and the state of its key."""

    def __init__(
        self, caller: Caller, key: str, grant: Json, renewer: Renewer, backup: LeaseBackup | None
    ) -> None:
        self.key = key
        self.token = int(grant.get("token", 0))
        """The fencing token. It rises with each acquisition of the key."""
        self.initial_state = _state.parse_granted_state(key, grant)
        """The state at the time of the acquisition, or None if there was none."""
        self._caller = caller
        self._renewer = renewer
        self._write_lock = create_reentrant_lock()  # A signal handler can write during a write.
        self._has_sent_write = False
        self._last_write = _LastWrite()
        self._sequences = itertools.count(_UNORDERED_SEQUENCE + 1)
        finalizer = weakref.finalize(self, renewer.record_collection)
        finalizer.atexit = False  # type: ignore[misc]
        renewer.finalizer = finalizer
        try:
            renewer.start()
            if backup:
                renewer.reserve_backup(backup)
        except BaseException:
            renewer.stop()  # A stored traceback would keep this handle from being collected.
            raise

    @property
    def is_valid(self) -> bool:
        """Turns False before anyone else can get the lease, and stays False.

        Reading it ends a suspended lease; `check_valid` waits instead.
        """
        return not self._renewer.may_have_ended() and self._renewer.observe_validity()

    @property
    def remaining(self) -> float:
        """The seconds until the lease is lost, not suspended, if no further renewal succeeds."""
        return 0 if self._renewer.may_have_ended() else self._renewer.observe_remaining()

    def check_valid(self) -> None:
        """Waits while the lease is suspended. Raises `LeaseLostError` if it has ended."""
        self._renewer.check_valid()

    def wait_for_loss(self, timeout: float | None = None) -> bool:
        """Returns True once the lease is lost, or False after its release or `timeout` seconds.

        A lease that lapses during the wait is lost, not suspended.
        """
        return self._renewer.wait_for_loss(compute_wait_deadline(timeout))

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        """Calls `callback` on a thread of its own if the lease is, or already was, lost.

        A lease with a callback is never suspended.
        """
        renewer = self._renewer
        renewer.add_lapse_observer()

        def watch_lease() -> None:
            if renewer.wait_for_loss(math.inf):
                callback()

        threading.Thread(target=watch_lease, name="wayline-loss-callback", daemon=True).start()

    def read_state(self) -> State | None:
        """Returns the key's newest state, or None. Any program with the token can write it."""
        try:
            with self._renewer.guard_call():
                if not self.key:
                    return None
                return _state.read_state(self._caller, self.key, is_resumable=True)
        except AccessDeniedError as error:
            return self._get_granted_state(error)

    def download_state(self, path: str | os.PathLike[str]) -> StateInfo | None:
        """Like `Client.download_state`, for this key."""
        try:
            with self._renewer.guard_call():
                if not self.key:
                    return None
                return _state.download_state(self._caller, self.key, path, is_resumable=True)
        except AccessDeniedError as error:
            if (state := self._get_granted_state(error)) is not None:
                with _state.replace_file(path) as file:
                    file.write(state.data)
            return state

    def write_state(self, state: _state.StateSource, *, expected_version: int | None = None) -> int:
        """Stores bytes, or streams the file at a `Path`, and returns the new version.

        An `expected_version` of 0 requires that the key has no state. A write with an unknown
        outcome cannot replace a later write.
        """
        return self._put_state(self._last_write.sequence, state, expected_version, release=False)

    def delete_state(self, *, expected_version: int | None = None) -> int:
        """Removes the key's state and returns the version of the removal."""
        response = self._send_write(
            self._last_write.sequence,
            lambda fields: self._caller.call_json(
                Request("DELETE", "/v1/state", fields, is_resumable=True)
            ),
            expected_version,
        )
        return int(response.get("version", 0))

    def _get_granted_state(self, error: AccessDeniedError) -> State | None:
        """A bearer token for a task's queue alone gets only the state that came with the task."""
        self.check_valid()  # Another thread can have completed the task during the read.
        is_readable = error.code == "PERMISSION_DENIED" and not self._has_sent_write
        if is_readable and isinstance(self.initial_state, State | None):
            return self.initial_state
        raise error

    def _put_state(
        self,
        previous_sequence: int,
        state: _state.StateSource,
        expected_version: int | None,
        *,
        release: bool,
    ) -> int:
        with _state.open_upload(state) as upload:
            response = self._send_write(
                previous_sequence,
                lambda fields: _state.put_state(
                    self._caller, upload, {**fields, "release": release}
                ),
                expected_version,
                ends_lease=release,
            )
        return int(response["version"])

    def _send_write(
        self,
        previous_sequence: int,
        send: Callable[[Json], Json],
        expected_version: int | None,
        *,
        ends_lease: bool = False,
    ) -> Json:
        """Runs writes one at a time, and passes `send` the fields that number and fence one."""
        self.check_valid()  # A forked child must not wait for the lock.
        with self._write_lock:
            self._has_sent_write = True
            sequence = next(self._sequences)  # A signal handler after this line gets a higher one.
            if self._last_write.sequence != previous_sequence:
                message = f"a signal handler wrote the state of key {self.key!r} during this write"
                raise VersionMismatchError(message, "SUPERSEDED")
            self._last_write.sequence = sequence
            fields = {
                "key": self.key,
                "token": self.token,
                "sequence": sequence,
                "expected_version": expected_version,
            }
            if ends_lease:
                return self._renewer.send_ending_call(lambda: send(fields))
            with self._renewer.guard_call():
                return send(fields)

    def _end_lease(self, request: Request) -> None:
        """Invalidates the handle, then sends `request` if the servers may still hold the lease."""
        if not self._renewer.stop_for_release():
            return
        if read_clock() < self._renewer.expires_at:
            try:
                self._caller.call_json(replace(request, deadline=self._renewer.expires_at))
                return
            except (OutcomeUnknownError, UnavailableError) as error:
                logger.warning(
                    "%s failed, and is retried in the background: %s", request.path, error
                )
        # An outage does not count toward expiry, so the request can still succeed after it.
        self._caller.send_in_background(request)


def create_release(key: str, token: int) -> Request:
    return Request("POST", "/v1/leases/release", {"key": key, "token": token}, ends_grant=True)


class Lease(LeaseHandle):
    """An exclusive lease. A `with` block releases it, and raises `LeaseLostError` after a loss."""

    def release(self) -> None:
        """Frees the key, or leaves it to expire if no server answers. A second call does nothing.

        Raises `LeaseLostError` if the lease was lost, because the work under it was not exclusive.
        To learn that, it waits while the lease is suspended.
        """
        if self._renewer.is_inherited():
            return
        try:
            self._renewer.wait_for_resumption()
        finally:
            self._send_release()
        if self._renewer.get_loss_reason() is not None:
            self.check_valid()

    def write_state_and_release(
        self, state: _state.StateSource, *, expected_version: int | None = None
    ) -> int:
        """Like `write_state` followed by `release`, in one commit."""
        return self._put_state(self._last_write.sequence, state, expected_version, release=True)

    def __enter__(self) -> "Lease":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if error is None:
            self.release()
        else:
            with contextlib.suppress(WaylineError):
                self._send_release()

    def _send_release(self) -> None:
        self._end_lease(create_release(self.key, self.token))
