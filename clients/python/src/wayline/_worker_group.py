"""What the loops of one worker share: their threads, stop and backoff."""

import contextlib
import math
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

from ._clock import jitter, read_clock
from ._notifier import Notifier

_FAILURES_BEFORE_PAUSE = 3
_MAX_DOUBLING_COUNT = 6
_FIRST_PAUSE = 0.5
_STOP_POLL_INTERVAL = 0.25
_REPLY_POLL_INTERVAL = 0.02
_POLL_MARGIN = 0.25  # A poll's wait starts when it reaches a server.


class WorkerGroup:
    def __init__(self, is_stopping: Callable[[], bool], grace_period: float | None) -> None:
        self._is_stopping = is_stopping
        self.grace_period = grace_period
        self._stopped_at = math.inf
        self._errors: list[BaseException] = []
        self._open_polls: dict[object, tuple[str, float]] = {}  # Each one's queue and end.
        # Each queue's messages that failed since its last success. A repeated failure counts once.
        self._failed_message_ids: defaultdict[str, set[str]] = defaultdict(set)

    def run_loops(self, loops: Sequence[Callable[[], None]]) -> None:
        """An exception of one loop, or on this thread, drains the others and is then raised."""
        if len(loops) == 1:
            try:
                loops[0]()
            except BaseException as error:
                self._errors.append(error)  # This ends a poll that is still open.
                raise
            return

        def run_and_record(run_loop: Callable[[], None]) -> None:
            try:
                run_loop()
            except BaseException as error:
                self._errors.append(error)
            finally:
                running_threads.discard(threading.current_thread())
                notifier.notify_all()

        def have_loops_ended() -> bool:
            return all(thread.ident is None for thread in running_threads.copy())

        # Unlike Thread.join, a notifier can be awaited again after a KeyboardInterrupt.
        notifier = Notifier()
        running_threads: set[threading.Thread] = set()
        try:
            for loop in loops:
                thread = threading.Thread(
                    target=run_and_record, args=[loop], name="wayline-worker", daemon=True
                )
                running_threads.add(thread)
                thread.start()
            notifier.wait_for(have_loops_ended)
        except BaseException as error:
            self._errors.insert(0, error)
            notifier.wait_for(have_loops_ended)
        if self._errors:
            raise self._errors[0]

    def is_active(self) -> bool:
        return not self._is_stopping() and not self._errors

    def is_grace_period_over(self) -> bool:
        """The period counts from the first call after the stop."""
        if self.grace_period is None or self.is_active():
            return False
        self._stopped_at = min(self._stopped_at, read_clock())
        return read_clock() >= self._stopped_at + self.grace_period

    @contextlib.contextmanager
    def record_poll(self, queue_name: str, duration: float) -> Iterator[None]:
        self._open_polls[poll := object()] = queue_name, read_clock() + duration + _POLL_MARGIN
        try:
            yield
        finally:
            del self._open_polls[poll]

    def wait_for_polls(self, queue_name: str) -> None:
        """Waits until each open poll of the queue has had its reply, or should have."""
        polls = self._open_polls
        while any(name == queue_name and end > read_clock() for name, end in polls.copy().values()):
            time.sleep(_REPLY_POLL_INTERVAL)

    def pause_loop(self, duration: float) -> None:
        """Sleeps for `duration` seconds, or until the group stops."""
        deadline = read_clock() + duration
        while self.is_active() and (remaining := deadline - read_clock()) > 0:
            time.sleep(min(remaining, _STOP_POLL_INTERVAL))

    def record_success(self, queue_name: str) -> None:
        self._failed_message_ids[queue_name].clear()

    def pause_after_failure(self, queue_name: str, message_id: str) -> None:
        """Failing is faster than working, so a broken worker would take most of the messages."""
        failed_ids = self._failed_message_ids[queue_name]
        if len(failed_ids) < _FAILURES_BEFORE_PAUSE + _MAX_DOUBLING_COUNT:
            failed_ids.add(message_id)
        if (doubling_count := len(failed_ids) - _FAILURES_BEFORE_PAUSE) >= 0:
            self.pause_loop(_FIRST_PAUSE * 2**doubling_count * jitter.uniform(0.5, 1))
