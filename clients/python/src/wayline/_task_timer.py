"""Ends a handler's work after a limit, an exception or a loss, and holds its key until then.

See journal/decisions/ending-a-handlers-work.md.
"""

import asyncio
import contextlib
import functools
import math
import os
import signal
import threading
import weakref
from collections.abc import Callable
from dataclasses import dataclass

from ._background import thread_starter
from ._backup import KillOrder, Slot
from ._caller import close_all_callers
from ._clock import read_clock
from ._error_text import format_error
from ._handler_results import check_finished
from ._handler_work import HandlerWork, record_work
from ._interrupters import HandlerInterrupt, Interrupter, create_interrupter
from ._notifier import Notifier
from ._processes import kill_tree
from ._renewer import logger
from ._task import Task

DEFAULT_KILL_DELAY = 30.0
_EXIT_STATUS = 124
_MIN_WAIT_DURATION = 0.01
_MAX_WAIT_DURATION = 0.25
_SCAN_INTERVAL = 0.1
_MAX_TERMINATION_DURATION = 5.0
_MAX_KILL_ERROR_LENGTH = 400  # The backup process's record holds 8 KiB of JSON.


class HandlerCancelledError(BaseException):
    """The worker was cancelled. Its `__cause__` is the handler's exception, if any."""


@dataclass(frozen=True)
class HandlerLimits:
    """The arguments of `run_worker`, with infinity for no limit."""

    task_timeout: float
    kill_delay: float
    # False if the handler polls for its timeout.
    uses_interrupt: bool


class TaskTimer:
    """Calls a handler once on this thread, while another watches its limits and lease."""

    def __init__(
        self,
        task: Task,
        handler: Callable[[Task], object],
        limits: HandlerLimits,
        is_grace_period_over: Callable[[], bool] | None,
        backup_slot: Slot | None,
    ) -> None:
        self._task = task
        self._limits = limits
        self._handler = handler
        self._has_limit = limits.task_timeout < math.inf or is_grace_period_over is not None
        self._is_grace_period_over = is_grace_period_over or (lambda: False)
        self._backup_slot = backup_slot
        self._timeout_at = limits.task_timeout
        if self._has_limit:
            self._timeout_at += task._renewer.read_running_clock()
        self._work = HandlerWork(handler)
        self._notifier = Notifier()
        # Each thread's decision whether the handler is overdue. The first one counts.
        self._decisions: list[bool] = []
        self._has_returned = False
        self._has_work_ended = False

    def call_handler(self) -> object:
        """Raises only once the handler's work has ended. After a limit it raises `TimeoutError`."""
        if not (slot := self._backup_slot):
            return self._call_and_end_work()
        self._work.publish_marker = slot.publish_marker
        try:
            return self._call_and_end_work()
        finally:
            self._work.publish_marker = None
            if self._work.has_marked_process and not self._task._renewer.is_inherited():
                slot.publish_marker(None)

    def _call_and_end_work(self) -> object:
        try:
            result = self._call_within_limits() if self._has_limit else self._call_without_limits()
            check_finished(result)
        except BaseException as error:
            self._end_abandoned_work(error)
            raise
        self._end_abandoned_work(None)
        return result

    def _call_without_limits(self) -> object:
        thread_starter.schedule_start(functools.partial(self._watch_if_running, weakref.ref(self)))
        try:
            with record_work(self._work):
                return self._handler(self._task)
        finally:
            self._has_returned = True
            self._notifier.notify_all()

    def _call_within_limits(self) -> object:
        self._interrupter = Interrupter()
        self._error = TimeoutError(
            f"the handler exceeded its task_timeout of {self._limits.task_timeout} s"
        )
        delay = self._limits.task_timeout + self._limits.kill_delay
        self._task._renewer.set_backup(self._backup_slot, self._create_timeout_order(delay))
        watcher = _create_watcher(self._watch_handler)
        try:
            try:
                watcher.start()
                if self._limits.uses_interrupt:
                    self._interrupter = create_interrupter(self._is_overdue)
                with record_work(self._work):
                    result = self._handler(self._task)
            finally:
                self._disarm_timer()
        except (
            HandlerInterrupt,
            HandlerCancelledError,
            Exception,
            asyncio.CancelledError,
        ) as error:
            if self._record_return():
                raise self._error.with_traceback(error.__traceback__) from None
            raise
        finally:
            self._disarm_timer()  # An interrupt may have ended the first call.
            self._interrupter.close()
            if self._record_return() and watcher.ident is not None:
                self._wait_for_work()
            self._task._renewer.set_backup(self._backup_slot)
        if self._record_return():
            raise self._error
        return result

    @staticmethod
    def _watch_if_running(reference: "weakref.ref[TaskTimer]") -> None:
        if (timer := reference()) and not timer._has_returned:
            with contextlib.suppress(RuntimeError):  # The work then ends when the handler returns.
                _create_watcher(timer._wait_for_limit).start()

    def _end_abandoned_work(self, error: BaseException | None) -> None:
        """Ends what a handler has left running, unless it has succeeded or ended its task."""
        task, renewer = self._task, self._task._renewer
        loss_reason = renewer.get_loss_reason()
        has_failed = error is not None and task._needs_completion
        if renewer.is_inherited() or not (loss_reason or has_failed):
            return
        self._work.cancel_paused_coroutines()
        if self._has_work_ended or not self._work.find_remaining():
            return
        cause = (loss_reason or format_error(error))[:_MAX_KILL_ERROR_LENGTH]
        order = KillOrder(
            self._limits.kill_delay,
            f"{cause}; the handler's work did not end, so its process was killed",
            task._is_interrupted() or isinstance(error, HandlerCancelledError | KeyboardInterrupt),
        )
        task._is_taken_over = loss_reason is None
        try:
            with renewer.take_over("its handler has failed", order) as has_lapsed:
                self._work.signal_processes(signal.SIGKILL if has_lapsed() else signal.SIGTERM)
                self._wait_and_kill(read_clock() + self._limits.kill_delay, cause, has_lapsed)
        except BaseException:
            self._work.processes.send_signal(signal.SIGKILL)  # The process is about to exit.
            raise

    def _disarm_timer(self) -> None:
        if not self._task._renewer.is_inherited():
            self._interrupter.disarm()

    def _record_return(self) -> bool:
        """Returns whether the handler was overdue."""
        if self._task._renewer.is_inherited():
            return False
        if not self._decisions:
            # A handler that held the GIL has kept the watcher from running.
            self._decisions.append(self._interrupter.has_raised or self._get_remaining() <= 0)
        self._has_returned = True
        self._notifier.notify_all()
        return self._decisions[0]

    def _wait_for_work(self) -> None:
        try:
            self._notifier.wait_for(lambda: self._has_work_ended)
        except BaseException:
            self._work.processes.send_signal(signal.SIGKILL)  # The process is about to exit.
            raise

    def _get_remaining(self) -> float:
        return self._timeout_at - self._task._renewer.read_running_clock()

    def _is_overdue(self) -> bool:
        return self._get_remaining() <= 0 or self._is_grace_period_over()

    def _wait_for_limit(self) -> float:
        """Returns the time left until `task_timeout`, at a limit or the handler's return.

        Meanwhile another worker can get the key, so subprocesses are stopped while the lease is
        suspended, and killed once it is lost.
        """
        renewer, deadline = self._task._renewer, math.inf
        are_stopped = False
        try:
            while (remaining := min(self._get_remaining(), deadline - read_clock())) > 0:
                if self._has_returned or self._is_grace_period_over():
                    break
                validity = renewer.peek_remaining()
                if validity is None:
                    # The running clock of an ended lease stands still, but its handler can hang.
                    deadline = read_clock() + remaining
                if renewer.get_loss_reason():
                    self._work.find_remaining()
                    self._work.signal_processes(signal.SIGKILL)
                elif validity == 0 and not renewer.may_have_ended():
                    are_stopped = True
                    self._work.update_processes()
                    self._work.processes.send_signal(signal.SIGSTOP)
                elif are_stopped and validity != 0:
                    are_stopped = False
                    self._end_suspension()
                duration = min(remaining, validity or math.inf, _MAX_WAIT_DURATION)
                self._notifier.wait_for(
                    lambda: self._has_returned, max(duration, _MIN_WAIT_DURATION)
                )
        finally:
            if are_stopped:
                if self._has_returned and True not in self._decisions:
                    renewer.wait_for_resumption()  # So does the completion. A failure ends it.
                self._end_suspension()
        return remaining

    def _end_suspension(self) -> None:
        """Continues the stopped subprocesses only if a renewal has succeeded since the lapse."""
        renewer = self._task._renewer
        is_resumed = renewer.expires_at > read_clock()
        is_kept = is_resumed and (self._task._is_taken_over or not renewer.get_loss_reason())
        self._work.processes.send_signal(signal.SIGCONT if is_kept else signal.SIGKILL)

    def _watch_handler(self) -> None:
        remaining = self._wait_for_limit()
        self._decisions.append(True)
        if not self._decisions[0]:
            return
        if remaining > 0:
            self._task._was_stopped = True
            self._error.args = ("the worker was stopped, and its grace_period has ended",)
        # A handler that has ended its task holds no key, and is no reason to end the process.
        kill_delay = self._limits.kill_delay if self._task._needs_completion else math.inf
        try:
            with self._task._renewer.take_over(
                str(self._error), self._create_timeout_order(kill_delay)
            ) as has_lapsed:
                self._end_work(read_clock() + kill_delay, has_lapsed)
        finally:
            self._has_work_ended = True
            self._notifier.notify_all()

    def _create_timeout_order(self, delay: float) -> KillOrder:
        error = f"TimeoutError: {self._error}, and did not end, so its process was killed"
        return KillOrder(delay, error, refund_attempt=self._task._was_stopped)

    def _end_work(self, exit_at: float, has_lapsed: Callable[[], bool]) -> None:
        """Returns once the handler has returned, and nothing that it started still runs."""
        for thread in self._work.library_threads:
            self._work.add_job(thread)
        self._work.find_remaining()  # The handler's cleanup could leave orphans.
        self._task._is_taken_over = True
        self._work.terminate_own_pools()  # Before the handler's cleanup can do so concurrently.
        self._interrupter.send_interrupt()
        self._work.processes.send_signal(signal.SIGKILL if has_lapsed() else signal.SIGTERM)
        self._wait_and_kill(exit_at, str(self._error), has_lapsed)

    def _wait_and_kill(self, exit_at: float, cause: str, has_lapsed: Callable[[], bool]) -> None:
        kill_at = read_clock() + min(_MAX_TERMINATION_DURATION, self._limits.kill_delay / 2)
        is_reported = False
        while True:
            scan_at = read_clock() + _SCAN_INTERVAL
            while not self._has_returned and read_clock() < scan_at:
                self._notifier.wait_for(lambda: self._has_returned, _MIN_WAIT_DURATION)
                self._interrupter.send_interrupt()
            if has_returned := self._has_returned:
                self._work.cancel_coroutines()
            if not self._work.find_remaining() and has_returned:
                return
            if has_lapsed():  # Another worker may have the key.
                self._work.signal_processes(signal.SIGKILL)
            if read_clock() >= kill_at:
                # The process's end would free the key beside a subprocess of another user.
                if self._work.signal_processes(signal.SIGKILL) and read_clock() >= exit_at:
                    self._exit_process(cause)
                if not is_reported:
                    is_reported = True
                    message = "the task with key %r keeps its key until its work has ended: %s"
                    logger.error(message, self._task.key, cause)
            self._notifier.wait_for(lambda: False, scan_at - read_clock())

    def _exit_process(self, cause: str) -> None:
        """Nothing else ends a thread. The backup process then returns this process's tasks."""
        message = (
            f"wayline: exiting, because the work of the task with key {self._task.key!r} still"
            f" runs {self._limits.kill_delay} s (kill_delay) after this error: {cause}\n"
        )
        try:
            close_all_callers()  # Another handler must not complete when its subprocess is killed.
            kill_tree(os.getpid())
            os.write(2, message.encode(errors="replace"))  # The handler may hold a lock of logging.
        finally:
            os._exit(_EXIT_STATUS)


def _create_watcher(watch: Callable[[], object]) -> threading.Thread:
    return threading.Thread(target=watch, name="wayline-timer", daemon=True)
