"""Handles for held keys."""

import contextlib
import math
import os
import threading
import weakref
from collections.abc import Callable, Iterator
from types import TracebackType

from . import _state
from ._caller import Caller, Request
from ._errors import OutcomeUnknownError, UnavailableError, WaylineError
from ._models import State, StateInfo
from ._protocol import Json, compute_wait_deadline
from ._renewer import Renewer, logger

# Left to a first write without a sequence, by a program that was given the token.
_UNORDERED_SEQUENCE = 1


class LeaseHandle:
    """What a `Lease` and a `Task` share: a lease that renews itself, and the state of its key."""

    def __init__(self, caller: Caller, key: str, grant: Json, renewer: Renewer) -> None:
        self.key = key
        self.token = int(grant.get("token", 0))
        """The fencing token. It rises with each acquisition of the key."""
        self.initial_state = _state.parse_granted_state(key, grant)
        """The state at the time of the acquisition, or None if there was none."""
        self._caller = caller
        self._renewer = renewer
        self._write_lock = threading.Lock()
        self._sequence = _UNORDERED_SEQUENCE
        weakref.finalize(self, renewer.stop)
        try:
            renewer.start()
        except BaseException:
            renewer.stop()  # A stored traceback would keep this handle from being collected.
            raise

    @property
    def is_valid(self) -> bool:
        """Turns False before anyone else can get the lease, with or without a server's reply."""
        return self.remaining > 0

    @property
    def remaining(self) -> float:
        """The seconds for which the lease stays valid if no further renewal succeeds."""
        return 0 if self._renewer.may_have_ended() else self._renewer.get_remaining()

    def check_valid(self) -> None:
        """Raises `LeaseLostError` if the lease has ended."""
        self._renewer.check_valid()

    def wait_for_loss(self, timeout: float | None = None) -> bool:
        """Returns True once the lease is lost, or False after its release or `timeout` seconds."""
        self._renewer.wait_until_stopped(compute_wait_deadline(timeout))
        return self._renewer.get_loss_reason() is not None

    def add_loss_callback(self, callback: Callable[[], object]) -> None:
        """Calls `callback` on a thread of its own if the lease is, or already was, lost."""
        renewer = self._renewer

        def watch_lease() -> None:
            renewer.wait_until_stopped(math.inf)
            if renewer.get_loss_reason() is not None:
                callback()

        threading.Thread(target=watch_lease, name="wayline-loss-callback", daemon=True).start()

    def read_state(self) -> State | None:
        """Returns the key's state, or None. A small state that is unchanged needs no request."""
        self.check_valid()
        if self._sequence == _UNORDERED_SEQUENCE and isinstance(self.initial_state, State | None):
            return self.initial_state
        return _state.read_state(self._caller, self.key)

    def download_state(self, path: str | os.PathLike[str]) -> StateInfo | None:
        """Like `Client.download_state`, for this key."""
        self.check_valid()
        if self._sequence == _UNORDERED_SEQUENCE and isinstance(self.initial_state, State | None):
            if self.initial_state is not None:
                with _state.replace_file(path) as file:
                    file.write(self.initial_state.data)
            return self.initial_state
        return _state.download_state(self._caller, self.key, path)

    def write_state(self, state: _state.StateSource, *, expected_version: int | None = None) -> int:
        """Stores bytes, or streams the file at a `Path`, and returns the new version.

        An `expected_version` of 0 requires that the key has no state. A write with an unknown
        outcome cannot replace a later write.
        """
        return self._put_state(state, expected_version, release=False)

    def delete_state(self, *, expected_version: int | None = None) -> int:
        """Removes the key's state and returns the version of the removal."""
        with self._guard_write(expected_version) as fields:
            response = self._caller.call_json(Request("DELETE", "/v1/state", fields))
        return int(response.get("version", 0))

    def _put_state(
        self, state: _state.StateSource, expected_version: int | None, *, release: bool
    ) -> int:
        with (
            _state.open_upload(state) as upload,
            self._guard_write(expected_version, ends_lease=release) as fields,
        ):
            response = _state.put_state(self._caller, upload, {**fields, "release": release})
        return int(response["version"])

    @contextlib.contextmanager
    def _guard_write(
        self, expected_version: int | None, *, ends_lease: bool = False
    ) -> Iterator[Json]:
        """Runs writes one at a time, and yields the fields that number and fence one."""
        self.check_valid()  # A forked child must not wait for the lock.
        with self._write_lock, self._renewer.guard_call(ends_lease=ends_lease):
            self._sequence += 1
            yield {
                "key": self.key,
                "token": self.token,
                "sequence": self._sequence,
                "expected_version": expected_version,
            }

    def _end_lease(self, request: Request) -> None:
        """Invalidates the handle, then sends `request` unless the lease had ended already."""
        may_be_held = self._renewer.get_remaining() > 0
        self._renewer.stop()
        if may_be_held:
            request.deadline = self._renewer.expires_at
            try:
                self._caller.call_json(request)
            except (OutcomeUnknownError, UnavailableError) as error:
                logger.warning("%s failed, so the lease is left to expire: %s", request.path, error)


class Lease(LeaseHandle):
    """An exclusive lease. A `with` block releases it, and raises `LeaseLostError` after a loss."""

    def release(self) -> None:
        """Frees the key, or leaves it to expire if no server answers. A second call does nothing.

        Raises `LeaseLostError` if the lease was lost, because the work under it was not exclusive.
        """
        if self._renewer.is_inherited():
            return
        self._end_lease(
            Request("POST", "/v1/leases/release", {"key": self.key, "token": self.token})
        )
        if self._renewer.get_loss_reason() is not None:
            self.check_valid()

    def write_state_and_release(
        self, state: _state.StateSource, *, expected_version: int | None = None
    ) -> int:
        """Like `write_state` followed by `release`, in one commit."""
        return self._put_state(state, expected_version, release=True)

    def __enter__(self) -> "Lease":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        try:
            self.release()
        except WaylineError:
            if error is None:
                raise
