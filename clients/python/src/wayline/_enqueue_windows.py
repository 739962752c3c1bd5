"""Limits a client's open enqueues on each queue, by the same rule as the Java library.

Further enqueues wait here, where they cost an overloaded server nothing. See
journal/decisions/goodput-under-overload.md.
"""

import threading
from collections.abc import Callable

from ._clock import read_clock
from ._locks import create_reentrant_lock

INITIAL_LIMIT = 256
# For each response, so the limit changes by half in a round trip.
_STEP = 0.5
_ABORT_POLL_INTERVAL = 0.25


class Slot:
    """One enqueue. It holds nothing after `expires_at`, in case an interrupt skips its release."""

    def __init__(self, queue_path: str, expires_at: float) -> None:
        self.queue_path = queue_path
        self.expires_at = expires_at
        self.thread_id = threading.get_ident()
        self.start_concurrency = 0
        # Unlike an Event, a plain lock stays usable after an interrupt of its waiter.
        self.opened = threading.Lock()
        self.opened.acquire()


class _Window:
    """It exists while it has open calls."""

    def __init__(self) -> None:
        self.limit = float(INITIAL_LIMIT)
        self.open_slots: set[Slot] = set()
        self.waiting_slots: dict[Slot, None] = {}

    def open_slot(self, slot: Slot) -> None:
        self.open_slots.add(slot)
        slot.start_concurrency = len(self.open_slots)
        self.waiting_slots.pop(slot, None)
        slot.opened.release()

    def open_waiting_slots(self) -> None:
        while self.waiting_slots and len(self.open_slots) < int(self.limit):
            self.open_slot(next(iter(self.waiting_slots)))


class EnqueueWindows:
    def __init__(self) -> None:
        self._lock = create_reentrant_lock()  # A signal handler can make a call.
        self._windows: dict[str, _Window] = {}

    def acquire_slot(self, slot: Slot, deadline: float, check_abort: Callable[[], None]) -> bool:
        """Returns False if `slot` is still waiting at `deadline`. Always call `release_slot`."""
        with self._lock:
            window = self._windows.setdefault(slot.queue_path, _Window())
            window.waiting_slots[slot] = None
            window.open_waiting_slots()
            # A signal handler must not wait for the call that it has interrupted.
            if slot in window.waiting_slots and any(
                other.thread_id == slot.thread_id for other in window.open_slots
            ):
                window.open_slot(slot)
        while not slot.opened.acquire(
            timeout=min(max(deadline - read_clock(), 0), _ABORT_POLL_INTERVAL)
        ):
            check_abort()
            now = read_clock()
            if now >= deadline:
                return False
            with self._lock:
                if next(iter(window.waiting_slots), None) is slot:
                    window.open_slots = {
                        other for other in window.open_slots if other.expires_at > now
                    }
                    window.open_waiting_slots()
        return True

    def record_response(self, slot: Slot, is_congested: bool) -> None:
        """Adjusts the limit to a response that was a success or `OVERLOADED`."""
        with self._lock:
            if not (window := self._windows.get(slot.queue_path)):
                return
            if is_congested:
                concurrency = max(slot.start_concurrency, len(window.open_slots))
                window.limit = max(1, min(window.limit, concurrency + 1) - _STEP)
            elif window.waiting_slots or window.limit < INITIAL_LIMIT:
                window.limit += _STEP

    def release_slot(self, slot: Slot) -> None:
        with self._lock:
            if window := self._windows.get(slot.queue_path):
                window.waiting_slots.pop(slot, None)
                window.open_slots.discard(slot)
                window.open_waiting_slots()
                if not window.open_slots:
                    self._windows.pop(slot.queue_path, None)
