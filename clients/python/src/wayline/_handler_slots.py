"""Shares one worker's concurrency among its queues.

No call polls several queues, so each queue has its own loops, and a loop needs a slot to run a
handler. See journal/decisions/production-worker.md.
"""

import threading
from collections import Counter
from collections.abc import Callable

from ._clock import read_clock
from ._notifier import Notifier

# A poll that has had no reply for this long has found its queue empty.
MAX_RESERVED_POLL_DURATION = 0.5
_MAX_DELIVERY_WAIT = 1.0
_STOP_POLL_INTERVAL = 0.25


class HandlerSlots:
    def __init__(self, count: int, is_active: Callable[[], bool]) -> None:
        self.count = count
        self.is_active = is_active
        self.lock = threading.Lock()
        self.holders: list[SlotUser] = []
        self.waiters: list[SlotUser] = []
        self.busy_queues: set[str] = set()
        self.idle_pollers: dict[str, SlotUser] = {}

    def count_holders(self) -> Counter[str]:
        return Counter(holder.queue_name for holder in self.holders)

    def list_candidates(self) -> list["SlotUser"]:
        """Returns the waiters that could use a slot. An idle queue needs only one poll."""
        return [
            waiter
            for waiter in self.waiters
            if waiter.has_task
            or waiter.queue_name in self.busy_queues
            or waiter.queue_name not in self.idle_pollers
        ]

    def grant_slots(self) -> None:
        """Serves delivered tasks first, and then the queue with the fewest slots."""
        while len(self.holders) < self.count and (candidates := self.list_candidates()):
            counts = self.count_holders()
            waiter = min(candidates, key=lambda user: (not user.has_task, counts[user.queue_name]))
            self.waiters.remove(waiter)
            if waiter.has_task or waiter.queue_name in self.busy_queues:
                self.holders.append(waiter)
            else:
                self.idle_pollers[waiter.queue_name] = waiter
            # The queue's other loops go last, so that queues take turns.
            self.waiters.sort(key=lambda user: user.queue_name == waiter.queue_name)
            waiter.notifier.notify_all()


class SlotUser:
    """One loop's use of the slots. This base class is for a worker with one queue."""

    def __init__(self, queue_name: str) -> None:
        self.queue_name = queue_name
        self.has_task = False
        self.notifier = Notifier()

    def begin_poll(self) -> bool:
        """Waits until the loop may poll. Returns False if the worker has stopped."""
        return True

    def release_slot(self) -> None:
        pass

    def record_empty_queue(self) -> None:
        pass

    def begin_task(self) -> bool:
        """Returns False if other queues' tasks have taken every slot during the poll."""
        return True

    def should_yield(self) -> bool:
        return False


class SharedSlotUser(SlotUser):
    def __init__(self, queue_name: str, slots: HandlerSlots) -> None:
        super().__init__(queue_name)
        self._slots = slots

    def begin_poll(self) -> bool:
        self.has_task = False
        return self._wait_for_turn(float("inf"))

    def release_slot(self) -> None:
        with self._slots.lock:
            self._leave_slots()
            self._slots.grant_slots()

    def record_empty_queue(self) -> None:
        """The poll stays open, but gives up its slot."""
        slots = self._slots
        with slots.lock:
            if self in slots.holders:
                slots.holders.remove(self)
                slots.busy_queues.discard(self.queue_name)
                slots.idle_pollers.setdefault(self.queue_name, self)
                slots.grant_slots()

    def begin_task(self) -> bool:
        self.has_task = True
        with self._slots.lock:
            if self in self._slots.holders:
                return True
            self._slots.busy_queues.add(self.queue_name)
        return self._wait_for_turn(read_clock() + _MAX_DELIVERY_WAIT)

    def should_yield(self) -> bool:
        with self._slots.lock:
            counts = self._slots.count_holders()
            return any(
                counts[waiter.queue_name] == 0
                or counts[waiter.queue_name] + 1 < counts[self.queue_name]
                for waiter in self._slots.list_candidates()
            )

    def _wait_for_turn(self, deadline: float) -> bool:
        slots = self._slots

        def has_turn() -> bool:
            with slots.lock:
                return self not in slots.waiters

        with slots.lock:
            self._leave_slots()
            slots.waiters.append(self)
            slots.grant_slots()
        while not has_turn() and slots.is_active() and (remaining := deadline - read_clock()) > 0:
            self.notifier.wait_for(has_turn, min(remaining, _STOP_POLL_INTERVAL))
        with slots.lock:
            if self in slots.waiters:
                slots.waiters.remove(self)
                return False
        return True

    def _leave_slots(self) -> None:
        slots = self._slots
        if self in slots.holders:
            slots.holders.remove(self)
        if slots.idle_pollers.get(self.queue_name) is self:
            del slots.idle_pollers[self.queue_name]
