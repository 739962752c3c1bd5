"""Keeps one lease alive, and decides from the local clock when it is lost."""

import contextlib
import logging
import os
import threading
from collections.abc import Iterator
from dataclasses import replace

from ._backup import Slot
from ._caller import FIRST_ATTEMPT_TIMEOUT, Caller, Request, jitter
from ._clock import read_clock
from ._errors import LeaseLostError, OutcomeUnknownError, WaylineError
from ._protocol import compute_expiry, get_single_result

logger = logging.getLogger("wayline")

_MIN_ATTEMPT_TIMEOUT = 0.25
# A lock's timeout does not count a suspension, so a waiting thread reads the clock this often.
_MAX_WAIT_DURATION = 1.0
_THREAD_START_DELAY = 0.25


class _ThreadStarter:
    """Starts renewal threads after a delay, which spares a short task the cost of one."""

    def __init__(self) -> None:
        self._reset_state()
        os.register_at_fork(after_in_child=self._reset_state)

    def add_renewer(self, renewer: "Renewer") -> None:
        with self._lock:
            if not self._renewers:
                timer = threading.Timer(_THREAD_START_DELAY, self._start_threads)
                timer.daemon = True
                timer.start()
            self._renewers.append(renewer)

    def _reset_state(self) -> None:
        self._lock = threading.Lock()
        self._renewers: list[Renewer] = []

    def _start_threads(self) -> None:
        with self._lock:
            renewers, self._renewers = self._renewers, []
        for renewer in renewers:
            if renewer.get_remaining():
                renewer.start_thread()


_thread_starter = _ThreadStarter()


class Renewer:
    """Sends `request`, a renew or an extend, at a third of `ttl`.

    It has no reference to the application's handle, so an abandoned handle is collected and stops
    it. Loss is computed by whoever asks, so a renewal that blocks cannot delay it. It is final.
    """

    def __init__(
        self, caller: Caller, name: str, request: Request, ttl: float, expires_at: float
    ) -> None:
        attempt_timeout = min(max(ttl / 6, _MIN_ATTEMPT_TIMEOUT), FIRST_ATTEMPT_TIMEOUT)
        self._caller = caller
        self._name = name
        self._request = replace(request, attempt_timeout=attempt_timeout, is_renewal=True)
        self._ttl = ttl
        self._process_id = os.getpid()
        # Reentrant, because the garbage collector can call stop() on a thread that holds it.
        self._condition = threading.Condition(threading.RLock())
        self._ending_lock = threading.Lock()
        self._is_stopped = False
        self._loss_reason: str | None = None
        self._unknown_ending: str | None = None
        self._backup: Slot | None = None
        self.expires_at = expires_at

    def start(self) -> None:
        """Starts renewing. Raises `LeaseLostError` if the grant ended before it arrived."""
        if self.expires_at - read_clock() < self._ttl / 3:
            try:
                self.expires_at = self._send_renewal(read_clock() + self._ttl)
            except WaylineError as error:
                self.stop(f"its grant arrived late and its renewal failed with {error}")
        self.check_valid()
        if self.expires_at - read_clock() > self._ttl * 2 / 3 + 2 * _THREAD_START_DELAY:
            _thread_starter.add_renewer(self)
        else:
            self.start_thread()

    def set_backup(self, slot: Slot | None) -> None:
        """Lets the backup process renew in place of this one, until `stop`."""
        with self._condition:
            if slot and not self._is_stopped:
                self._backup = slot
                slot.publish_renewal(self._request, self._ttl, self.expires_at)

    def start_thread(self) -> None:
        threading.Thread(target=self._repeat_renewals, name="wayline-renewer", daemon=True).start()

    def stop(self, loss_reason: str | None = None) -> None:
        """Ends renewal, as a loss if there is a `loss_reason`. Only the first call counts."""
        if self.is_inherited():
            return
        with self._condition:
            if not self._is_stopped:
                self._is_stopped, self._loss_reason = True, loss_reason
                self._condition.notify_all()
                if self._backup:
                    self._backup.clear_renewal()

    def is_inherited(self) -> bool:
        """Returns whether this is a forked child's copy, whose locks may be held forever."""
        return os.getpid() != self._process_id

    def get_remaining(self) -> float:
        if self.is_inherited():
            return 0
        with self._condition:
            # Read once: this thread can lose the GIL to a handler between any two lines.
            now = read_clock()
            if self._backup and self.expires_at - now < self._ttl / 2:
                self.expires_at = max(self.expires_at, self._backup.read_expiry(self._request))
            remaining = self.expires_at - now
            if remaining <= 0:
                self.stop("no renewal was confirmed before it expired")
            return 0 if self._is_stopped else remaining

    def get_loss_reason(self) -> str | None:
        if self.is_inherited():
            return f"it belongs to the parent process {self._process_id}"
        return None if self.get_remaining() else self._loss_reason

    def check_valid(self) -> None:
        if self._unknown_ending:  # LeaseLostError would imply that the call was not applied.
            raise OutcomeUnknownError(self._unknown_ending, "OUTCOME_UNKNOWN")
        if not self.get_remaining():
            reason = self.get_loss_reason() or "it was released"
            raise LeaseLostError(f"the lease on {self._name} has ended: {reason}", "FENCED")

    def wait_until_stopped(self, deadline: float) -> bool:
        """Returns False if the lease is still valid at the monotonic time `deadline`."""
        if self.is_inherited():
            return True
        with self._condition:
            while remaining := self.get_remaining():
                if (timeout := deadline - read_clock()) <= 0:
                    return False
                self._condition.wait(min(remaining, timeout, _MAX_WAIT_DURATION))
            return True

    @contextlib.contextmanager
    def guard_call(self, *, ends_lease: bool = False) -> Iterator[None]:
        """Surrounds a call that needs the lease, and applies its result to the lease."""
        self.check_valid()
        with self._guard_ending() if ends_lease else contextlib.nullcontext():
            try:
                yield
            except LeaseLostError as error:
                self.stop(error.message)
                raise

    def may_have_ended(self) -> bool:
        """Returns whether a call that ends the lease is in flight, or ended without a result."""
        return self._unknown_ending is not None

    @contextlib.contextmanager
    def _guard_ending(self) -> Iterator[None]:
        """Another client can get the lease once the call is sent, so only a refusal restores it."""
        with self._ending_lock:
            self.check_valid()
            self._unknown_ending = f"a call that ends the lease on {self._name} has no result"
            try:
                yield
            except OutcomeUnknownError as error:
                self._unknown_ending = error.message
                self.stop("a call that releases it has an unknown outcome")
                raise
            except WaylineError:
                self._unknown_ending = None
                raise
            self.stop()
            self._unknown_ending = None

    def _repeat_renewals(self) -> None:
        renew_at = self.expires_at - self._ttl * 2 / 3
        while not self.wait_until_stopped(renew_at):
            try:
                expires_at = self._send_renewal(self.expires_at)
                self.expires_at = max(self.expires_at, expires_at)
                self.set_backup(self._backup)
            except LeaseLostError as error:
                # A renewal that follows this client's own release or completion is not a loss.
                with self._ending_lock:
                    self.stop(error.message)
            except (WaylineError, ValueError) as error:
                logger.warning("renewal of the lease on %s failed: %s", self._name, error)
            earliest = read_clock() + self._ttl * jitter.uniform(0.05, 0.1)
            renew_at = max(self.expires_at - self._ttl * 2 / 3, earliest)

    def _send_renewal(self, deadline: float) -> float:
        response, sent_at = self._caller.call_timed(replace(self._request, deadline=deadline))
        return compute_expiry(sent_at, get_single_result(response))
