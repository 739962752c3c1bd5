"""Shares one worker's concurrency among its queues.

No call polls several queues, so each queue has its own loops, and a loop needs a slot to run a
handler. See journal/decisions/production-worker.md.
"""

import math
import threading
from collections import Counter
from collections.abc import Callable

from ._clock import read_clock
from ._notifier import Notifier

# A poll that has had no reply for this long has found its queue empty, unless the store is slow.
_MIN_RESERVED_POLL_DURATION = 0.5
# A task's dequeue takes up to this many times as long as a completion.
_DEQUEUE_LATENCY_FACTOR = 3
# A delivery that waits longer for a slot is refunded, so that another worker can have it.
_MAX_DELIVERY_WAIT = 1.0
# A queue whose deliveries keep finding no slot would starve, and spend its rate limit on refunds.
_MAX_CONTENDED_DELIVERY_WAIT = 30.0
_CONTENTION_DURATION = 300.0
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
        # When a delivery of each queue last waited for longer than `_MAX_DELIVERY_WAIT`.
        self.contention_times: dict[str, float] = {}
        # For how long the next poll of a queue keeps its slot, if it is likely to need longer.
        self.reserved_durations: dict[str, float] = {}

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

    def record_completion(self, duration: float) -> None:
        pass

    def get_reserved_duration(self) -> float:
        """Returns the time after which a poll without a reply calls `record_empty_queue`."""
        return math.inf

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
        return self._wait_for_turn(math.inf)

    def record_completion(self, duration: float) -> None:
        self._slots.reserved_durations[self.queue_name] = _DEQUEUE_LATENCY_FACTOR * duration

    def get_reserved_duration(self) -> float:
        duration = self._slots.reserved_durations.pop(self.queue_name, 0)
        return max(duration, _MIN_RESERVED_POLL_DURATION)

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
        slots, started_at = self._slots, read_clock()
        with slots.lock:
            if self in slots.holders:
                return True
            slots.busy_queues.add(self.queue_name)
            contended_at = slots.contention_times.get(self.queue_name, -math.inf)
        is_contended = started_at < contended_at + _CONTENTION_DURATION
        max_wait = _MAX_CONTENDED_DELIVERY_WAIT if is_contended else _MAX_DELIVERY_WAIT
        has_slot = self._wait_for_turn(started_at + max_wait)
        with slots.lock:
            if read_clock() >= started_at + _MAX_DELIVERY_WAIT:
                slots.contention_times[self.queue_name] = read_clock()
            if not has_slot:
                slots.reserved_durations[self.queue_name] = math.inf
        return has_slot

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
