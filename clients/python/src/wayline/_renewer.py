"""Keeps one lease alive, and decides from the local clock when it is suspended or lost."""

import contextlib
import functools
import logging
import math
import os
import threading
import weakref
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any, TypeVar

from ._background import THREAD_START_DELAY, thread_starter
from ._backup import NO_KILL, KillOrder, Slot
from ._caller import MAX_ATTEMPT_TIMEOUT, Caller, Request, compute_attempt_timeout
from ._clock import jitter, read_clock
from ._errors import (
    AccessDeniedError,
    LeaseLostError,
    OutcomeUnknownError,
    UnavailableError,
    WaylineError,
)
from ._lease_backup import LeaseBackup
from ._locks import create_reentrant_lock
from ._notifier import Notifier
from ._protocol import compute_expiry, get_single_result

logger = logging.getLogger("wayline")

_LAPSE_REASON = "no renewal was confirmed before it expired"
_MAX_RENEWAL_DELAY = 0.5

_T = TypeVar("_T")


class Renewer:
    """Sends `request`, a renew or an extend, at a third of `ttl`.

    It has no reference to the application's handle, so an abandoned handle is collected and stops
    it. Loss is computed by whoever asks, so a renewal that blocks cannot delay it. It is final.

    Past `expires_at` the lease is suspended: renewal continues, and a success resumes it. An
    application that may have seen the lapse may have given up its job, so its lease is lost
    instead. See journal/decisions/lease-suspension.md.
    """

    def __init__(
        self, caller: Caller, name: str, request: Request, ttl: float, expires_at: float
    ) -> None:
        attempt_timeout = compute_attempt_timeout(ttl)
        self._caller = caller
        self._name = name
        self._request = replace(request, attempt_timeout=attempt_timeout, is_renewal=True)
        self._ttl = ttl
        self._process_id = os.getpid()
        # Reentrant, because a signal handler can use the lease on a thread that holds them. Only
        # `with` takes them, outside of generators, so that no exception leaves one held.
        self._lock = create_reentrant_lock()
        self._ending_lock = create_reentrant_lock()
        self._notifier = Notifier()
        self._is_collected = False
        self._is_stopped = False
        self._loss_reason: str | None = None
        self._unknown_ending: str | None = None
        self._backup: Slot | None = None
        self._kill_order = NO_KILL
        self._kill_at = math.inf
        self._needs_release = True
        self._lapse_observer_count = 0
        self._is_expiry_known = False
        self._is_suspended = False
        self._past_suspended_duration = 0.0
        self.expires_at = expires_at
        self.is_cancelled = False  # A renewal has reported the cancel of the message's group.
        self.finalizer: weakref.finalize[[], Any] | None = None

    def start(self) -> None:
        """Starts renewing. Raises `LeaseLostError` if the grant ended before it arrived."""
        if self.expires_at - read_clock() < self._ttl / 3:
            try:
                self.expires_at = self._send_renewal(read_clock() + self._ttl)
            except WaylineError as error:
                if isinstance(error, LeaseLostError) or not self._caller.resume_timeout:
                    self.stop(f"its grant arrived late and its renewal failed with {error}")
        if self.expires_at - read_clock() > self._ttl * 2 / 3 + 2 * THREAD_START_DELAY:
            thread_starter.schedule_start(self._start_thread_if_held)
        else:
            self.start_thread()
        self.check_valid()

    def set_backup(self, slot: Slot | None, kill_order: KillOrder = NO_KILL) -> None:
        """Lets the backup process renew in place of this one, until `stop`."""
        if self.is_inherited():
            return
        with self._lock:
            self._backup = None if self._is_stopped else slot
            self._kill_order = kill_order
            self._kill_at = self.read_running_clock() + kill_order.delay
            self._update_backup()

    def reserve_backup(self, backup: LeaseBackup) -> None:
        """Like `set_backup`, with a slot of its own."""
        slot = backup.reserve_slot()
        with self._lock:
            self.set_backup(slot)
            if slot and self._is_stopped:
                slot.clear_renewal()

    @contextlib.contextmanager
    def take_over(self, loss_reason: str, kill_order: KillOrder) -> Iterator[Callable[[], bool]]:
        """Ends the lease for the application, but keeps it, unreleased, until the block ends.

        Yields a function that returns whether the lease is lost or suspended.
        """
        with self._lock:
            is_held = self.peek_remaining() is not None
            was_lost = self.get_loss_reason() is not None
            successor = Renewer(self._caller, self._name, self._request, self._ttl, self.expires_at)
            needs_release, self._needs_release = self._needs_release, False
            if is_held:
                successor.set_backup(self._backup, kill_order)
                self._backup = None
            self.stop(loss_reason)
        try:
            if is_held:
                with contextlib.suppress(RuntimeError):  # The backup process then renews alone.
                    successor.start_thread()
            yield lambda: not successor.peek_remaining() if is_held else was_lost
        finally:
            successor.stop()
            self.expires_at, self._needs_release = successor.expires_at, needs_release

    def start_thread(self) -> None:
        threading.Thread(target=self._repeat_renewals, name="wayline-renewer", daemon=True).start()

    def stop(self, loss_reason: str | None = None) -> None:
        """Ends renewal, as a loss if there is a `loss_reason`. Only the first call counts."""
        if self.is_inherited():
            return
        with self._lock:
            if not self._is_stopped:
                self._is_stopped, self._loss_reason = True, loss_reason
                self._notifier.notify_all()
                self._clear_backup()
                if self.finalizer:
                    self.finalizer.detach()  # A KeyboardInterrupt inside it would be ignored.

    def record_collection(self) -> None:
        """Ends the lease as a loss. It takes no lock, because a finalizer runs on any thread."""
        self._is_collected = True
        self._notifier.notify_all()

    def stop_for_release(self) -> bool:
        """Ends renewal. Returns True, only once, if the servers may still hold the lease."""
        if self.is_inherited():
            return False
        with self._lock:
            self.peek_remaining()  # Records a loss that precedes the release.
            self.stop()
            needs_release, self._needs_release = self._needs_release, False
            return needs_release

    def is_inherited(self) -> bool:
        """Returns whether this is a forked child's copy, whose locks may be held forever."""
        return os.getpid() != self._process_id

    def peek_remaining(self) -> float | None:
        """Returns 0 while the lease is suspended, and None once it has ended."""
        if self.is_inherited():
            return None
        # Without the lock, a signal handler that interrupts `check_valid` delays no renewal.
        remaining = self.expires_at - read_clock()
        if remaining > self._ttl / 2 and not (self._is_stopped or self._is_collected):
            return remaining
        with self._lock:
            if self._is_collected:
                self.stop("its handle was garbage-collected without a release")
            # Read once: this thread can lose the GIL to a handler between any two lines.
            now = read_clock()
            if self._backup and self.expires_at - now < self._ttl / 2:
                self._extend_validity(self._backup.read_expiry(self._request))
            remaining = self.expires_at - now
            self._is_suspended = remaining <= 0
            if remaining <= -self._get_resume_timeout():
                self.stop(_LAPSE_REASON)
            return None if self._is_stopped else max(remaining, 0)

    def observe_validity(self) -> bool:
        """Tells the application whether the lease is valid, which ends a suspended one."""
        if not (remaining := self.peek_remaining()):
            self.stop(_LAPSE_REASON)
        return bool(remaining)

    def observe_remaining(self) -> float:
        """Tells the application the remaining time, which makes a lapse at its end final."""
        if self.is_inherited():
            return 0
        with self._lock:
            remaining = self.peek_remaining()
            if not self._is_expiry_known:
                self._is_expiry_known = True
                self._update_backup()
            if not remaining:
                self.stop(_LAPSE_REASON)
            return remaining or 0

    def add_lapse_observer(self, count: int = 1) -> None:
        """A lapse is final while the lease has an observer, such as a loss callback."""
        if not self.is_inherited():
            with self._lock:
                self._lapse_observer_count += count
                self._update_backup()

    def wait_for_loss(self, deadline: float) -> bool:
        self.add_lapse_observer()
        try:
            self._wait_until_stopped(deadline)
            return self.get_loss_reason() is not None
        finally:
            self.add_lapse_observer(-1)

    def wait_for_resumption(self) -> None:
        """Waits while the lease is suspended."""
        if self.peek_remaining() == 0:
            self._notifier.wait_for(lambda: self.peek_remaining() != 0)

    def read_running_clock(self) -> float:
        """Reads a clock that stands still while the lease is suspended."""
        with self._lock:
            self.peek_remaining()  # Applies the backup's renewals.
            return min(read_clock(), self.expires_at) - self._past_suspended_duration

    def get_loss_reason(self) -> str | None:
        if self.is_inherited():
            return f"it belongs to the parent process {self._process_id}"
        return self._loss_reason if self.peek_remaining() is None else None

    def check_valid(self) -> None:
        if not self._unknown_ending:
            self.wait_for_resumption()
        if self._unknown_ending:  # LeaseLostError would imply that the call was not applied.
            raise OutcomeUnknownError(self._unknown_ending, "OUTCOME_UNKNOWN")
        if self.peek_remaining() is None:
            reason = self.get_loss_reason() or "it was released"
            raise LeaseLostError(f"the lease on {self._name} has ended: {reason}", "FENCED")

    @contextlib.contextmanager
    def guard_call(self) -> Iterator[None]:
        """Surrounds a call that needs the lease, and applies its result to the lease."""
        self.check_valid()
        with self._observe_failure():
            yield

    def may_have_ended(self) -> bool:
        """Returns whether a call that ends the lease is in flight, or ended without a result."""
        return self._unknown_ending is not None

    def send_ending_call(self, send: Callable[[], _T]) -> _T:
        """Like `guard_call`, for a call that ends the lease.

        Another client can get the lease once the call is sent, so only a refusal restores it.
        """
        self.check_valid()  # A forked child must not wait for the lock.
        with self._ending_lock:
            self.check_valid()
            self._unknown_ending = f"a call that ends the lease on {self._name} has no result"
            try:
                with self._observe_failure():
                    result = send()
            except OutcomeUnknownError as error:
                self._unknown_ending = error.message
                # A loss would refund the attempt, and a denied task would be repeated without end.
                is_denied = isinstance(error, AccessDeniedError)
                self.stop(None if is_denied else "a call that releases it has an unknown outcome")
                raise
            except WaylineError:
                self._unknown_ending = None
                raise
            self.stop_for_release()
            self._unknown_ending = None
            return result

    @contextlib.contextmanager
    def _observe_failure(self) -> Iterator[None]:
        try:
            yield
        except LeaseLostError as error:
            self._record_fencing(error)
            raise
        except (OutcomeUnknownError, UnavailableError):
            self.observe_validity()
            raise

    def _start_thread_if_held(self) -> None:
        if self.peek_remaining() is not None:
            try:
                self.start_thread()
            except RuntimeError as error:
                self.stop(f"its renewal thread could not start: {error}")

    def _get_resume_timeout(self) -> float:
        may_have_seen_lapse = self._lapse_observer_count or self._is_expiry_known
        return 0 if may_have_seen_lapse or self._caller.is_closed else self._caller.resume_timeout

    def _extend_validity(self, expires_at: float) -> None:
        if expires_at > self.expires_at:
            if self._is_suspended:
                self._past_suspended_duration += min(read_clock(), expires_at) - self.expires_at
            self.expires_at = expires_at
            self._is_suspended = False
            self._is_expiry_known = False
            self._update_backup()
            self._notifier.notify_all()

    def _clear_backup(self) -> None:
        slot, self._backup = self._backup, None
        if slot:
            slot.clear_renewal()

    def _update_backup(self) -> None:
        if self._backup and not self._is_stopped:
            self._backup.publish_renewal(
                self._request,
                self._ttl,
                self.expires_at,
                self._get_resume_timeout(),
                self._kill_at + self._past_suspended_duration,
                self._kill_order,
            )

    def _record_fencing(self, error: LeaseLostError) -> None:
        self._needs_release = False
        self.stop(error.message)

    def _wait_until_stopped(self, deadline: float) -> bool:
        """Returns False if the lease has not ended at the monotonic time `deadline`."""
        while (remaining := self.peek_remaining()) is not None:
            if (timeout := deadline - read_clock()) <= 0:
                return False
            # A lapse has no notification, and a resumption sets a new time for it.
            is_changed = functools.partial(self._has_ended_or_exceeds, remaining)
            self._notifier.wait_for(is_changed, min(remaining or math.inf, timeout))
        return True

    def _has_ended_or_exceeds(self, duration: float) -> bool:
        return (remaining := self.peek_remaining()) is None or remaining > duration

    def _repeat_renewals(self) -> None:
        renew_at = self.expires_at - self._ttl * 2 / 3
        while not self._wait_until_stopped(renew_at):
            # A renewal beside the ending call takes a second connection to a slow server.
            if self._unknown_ending and renew_at < self.expires_at - self._ttl / 2:
                renew_at = self.expires_at - self._ttl / 2
                continue
            try:
                min_deadline = read_clock() + min(self._ttl, MAX_ATTEMPT_TIMEOUT)
                expires_at = self._send_renewal(max(self.expires_at, min_deadline))
                with self._lock:
                    self.peek_remaining()  # A final lapse precedes this reply.
                    self._extend_validity(expires_at)
            except LeaseLostError as error:
                # A renewal that follows this client's own release or completion is not a loss.
                with self._ending_lock:
                    self._record_fencing(error)
            except Exception as error:
                logger.warning("renewal of the lease on %s failed: %s", self._name, error)
                if self._caller.is_closed and self._kill_order is NO_KILL:
                    with self._lock:
                        self._clear_backup()  # A closed client's leases expire.
            delay = min(self._ttl / 10, _MAX_RENEWAL_DELAY) * jitter.uniform(0.5, 1)
            renew_at = max(self.expires_at - self._ttl * 2 / 3, read_clock() + delay)

    def _send_renewal(self, deadline: float) -> float:
        response, sent_at = self._caller.call_timed(replace(self._request, deadline=deadline))
        result = get_single_result(response)
        self.is_cancelled |= result.get("is_cancelled", False)
        return compute_expiry(sent_at, result)
