"""One loop of a worker, and what a handler's exception means."""

import contextlib
import itertools
import os
import signal
import traceback
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass

from ._background import REFUND_TIMEOUT, ThreadStartError, run_cleanup, start_thread
from ._backup import Slot
from ._clock import jitter, read_clock
from ._consumer import Consumer
from ._errors import (
    AccessDeniedError,
    DataCorruptedError,
    GroupClosedError,
    OutcomeUnknownError,
    UnavailableError,
)
from ._handler_results import DeferredWorkError, create_completion, has_result_to_commit
from ._handler_slots import SlotUser
from ._notifier import Notifier
from ._renewer import logger
from ._retry import RetryPolicy
from ._task import Task
from ._task_timer import HandlerCancelledError, HandlerLimits, TaskTimer
from ._worker_group import WorkerGroup

# An idle worker notices its stop event after at most this many seconds.
_POLL_DURATION = 5.0
_STOP_POLL_INTERVAL = 0.1

ProcessReserver = Callable[[Task, Callable[[], bool]], contextlib.AbstractContextManager[None]]


@dataclass
class WorkerLoop:
    queue_name: str
    consumer: Consumer
    handler: Callable[[Task], object]
    reserve_process: ProcessReserver | None
    visibility: float
    limits: HandlerLimits
    retry: RetryPolicy
    group: WorkerGroup
    slot_user: SlotUser
    backup_slot: Slot | None
    _polled_task: Task | None = None  # Set until the task's `with` block owns it.

    def run(self) -> None:
        process_id = os.getpid()  # A child that the handler forks must not become a second worker.
        try:
            self._process_tasks(process_id)
        except BaseException:
            # An interrupt can come anywhere between a reply and its task's `with`.
            if os.getpid() == process_id:
                self.consumer.refund_next_task()
                if task := self._polled_task:
                    run_cleanup(lambda: task._refund_attempt(None))
            raise

    def _process_tasks(self, process_id: int) -> None:
        task = None
        while (task or self.group.is_active()) and os.getpid() == process_id:
            if task is None:
                task = self._poll_task()
                continue
            try:
                task = self._process_task(task)
                self.group.record_success(self.queue_name)
            except BaseException as error:
                if os.getpid() != process_id or _ends_worker(error):
                    raise
                assert task is not None
                logger.exception(
                    "attempt %d of message %s with key %r in queue %r failed",
                    task.attempt,
                    task.message_id,
                    task.key,
                    self.queue_name,
                )
                # A cancelled group says nothing about this machine.
                is_cancelled = task.is_cancelled or isinstance(error, GroupClosedError)
                if not task._is_interrupted() and not is_cancelled:
                    self.slot_user.release_slot()
                    self.group.pause_after_failure(self.queue_name, task.message_id)
                task = None

    def _poll_task(self) -> Task | None:
        self.consumer.end_completion()
        try:
            return self._receive_task() if self.slot_user.begin_poll() else None
        except (
            DataCorruptedError,
            OutcomeUnknownError,
            ThreadStartError,
            UnavailableError,
        ) as error:
            if isinstance(error, AccessDeniedError):
                raise
            # A damaged object holds only some of the messages; the others are delivered.
            logger.warning("dequeue from queue %r failed: %s", self.queue_name, error)
            self.slot_user.release_slot()
            self.group.pause_loop(jitter.uniform(0, _POLL_DURATION))
            return None

    def _receive_task(self) -> Task | None:
        """Polls on another thread, so that a stop or a signal neither waits for a silent server
        nor discards a delivery that is on its way.
        """
        notifier, has_ended = Notifier(), False

        def run_poll() -> Task | None:
            nonlocal has_ended
            try:
                with self.group.record_poll(self.queue_name, _POLL_DURATION):
                    return self.consumer.receive_task(self.visibility, _POLL_DURATION)
            finally:
                has_ended = True
                notifier.notify_all()

        def refund_late_task() -> None:
            if task := poll.result():
                task._refund_attempt(None)

        poll: Future[Task | None] = Future()
        empty_at = read_clock() + self.slot_user.get_reserved_duration()
        try:
            start_thread(run_poll, poll)
            while not has_ended and self.group.is_active():
                if read_clock() >= empty_at:
                    self.slot_user.record_empty_queue()
                notifier.wait_for(lambda: has_ended, _STOP_POLL_INTERVAL)
            if notifier.wait_for(lambda: has_ended, _POLL_DURATION - _STOP_POLL_INTERVAL):
                self._polled_task = poll.result()
                return self._polled_task
        except BaseException:
            run_cleanup(refund_late_task, _POLL_DURATION + REFUND_TIMEOUT)
            raise
        run_cleanup(refund_late_task)
        return None

    def _process_task(self, task: Task) -> Task | None:
        """Returns the next task, if it came with the completion of `task`."""
        with task, contextlib.ExitStack() as reservation:
            self._polled_task = None
            self.consumer.end_completion()
            task._retry = self.retry
            task._renewer.set_backup(self.backup_slot)
            is_claimed = self.backup_slot and not self.backup_slot.end_call()
            has_slot = not is_claimed and self.slot_user.begin_task()
            if has_slot and self.reserve_process and self.group.is_active():
                reservation.enter_context(self.reserve_process(task, self.group.is_active))
            # After a stop, its handler could outlast the grace period.
            if not has_slot or not self.group.is_active() or task._is_interrupted():
                if not self.group.is_active():  # Each open poll would receive and refund it.
                    self.group.wait_for_polls(self.queue_name)
                task._refund_attempt(None)
                return None
            try:
                has_grace_period = self.group.grace_period is not None
                is_over = self.group.is_grace_period_over if has_grace_period else None
                timer = TaskTimer(task, self.handler, self.limits, is_over, self.backup_slot)
                with task._result_tracker.track_handler():
                    result = timer.call_handler()
                if task._renewer.is_inherited():
                    return None
                if not task._needs_completion:
                    if has_result_to_commit(result):
                        task._report_dropped_result()
                    return None
                completion = create_completion(result)
            except HandlerCancelledError as error:
                task._refund_attempt(error.__cause__)
                return None
            except BaseException as error:
                reservation.close()  # The process must end before the key is free.
                return_failed_task(task, error)
                raise
            # Not earlier, because a handler could take the upload's error for a failure.
            task._is_grace_period_over = self.group.is_grace_period_over
            if not self.group.is_active() or self.slot_user.should_yield():
                started_at = read_clock()
                task._send_completion(completion)
                self.slot_user.record_completion(read_clock() - started_at)
                return None
            return self.consumer.complete_and_receive(task, completion, self.visibility)


def return_failed_task(task: Task, error: BaseException) -> None:
    if _ends_worker(error):
        task._refund_attempt(error)
    else:
        task._fail_attempt(error)


def _ends_worker(error: BaseException) -> bool:
    """`SystemExit` is a task's failure, as from argparse, unless a signal handler raised it."""
    if not isinstance(error, SystemExit):
        return isinstance(error, KeyboardInterrupt | DeferredWorkError)
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    # The interpreter passes the interrupted frame to a signal handler. The handler may have
    # deleted that argument, or have unregistered itself, so either sign is sufficient.
    handler_codes = {
        getattr(signal.getsignal(number), "__code__", None) for number in signal.Signals
    }
    return any(
        frame.f_code in handler_codes
        or any(
            value is caller or (type(value) is tuple and any(item is caller for item in value))
            for value in frame.f_locals.values()
        )
        for caller, frame in itertools.pairwise(frames)
    )
