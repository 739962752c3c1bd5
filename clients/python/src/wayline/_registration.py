"""Starts the loops of a worker, for the handlers of one or more queues."""

import contextlib
import functools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from ._backup import Backup, Slot
from ._consumer import Consumer
from ._fork_signals import record_sigterm_handler
from ._handler_results import check_blocking
from ._handler_slots import HandlerSlots, SharedSlotUser, SlotUser
from ._protocol import encode_duration, encode_ttl
from ._renewer import logger
from ._retry import RetryPolicy
from ._task import Task
from ._task_timer import HandlerLimits
from ._worker import ProcessReserver, WorkerLoop
from ._worker_group import WorkerGroup


@dataclass(frozen=True)
class Registration:
    """A queue's handler."""

    queue_name: str
    create_consumer: Callable[[Callable[[], bool], Slot | None], Consumer]
    backup: Backup
    handler: Callable[[Task], object]
    visibility: float
    task_timeout: float | None
    retry: RetryPolicy
    reserve_process: ProcessReserver | None = None

    def __post_init__(self) -> None:
        check_blocking(self.handler)
        encode_ttl("visibility", self.visibility)
        if self.task_timeout is not None:
            encode_ttl("task_timeout", self.task_timeout)
        if not isinstance(self.retry, RetryPolicy):
            raise TypeError(f"retry must be a RetryPolicy, not {self.retry!r}")


@dataclass(frozen=True)
class WorkerSettings:
    concurrency: int
    grace_period: float | None
    kill_delay: float | None
    # False if the handlers poll for their timeouts.
    uses_interrupt: bool = True

    def __post_init__(self) -> None:
        if self.concurrency < 1:
            raise ValueError(f"concurrency must be at least 1, not {self.concurrency}")
        if self.grace_period is not None:
            encode_duration("grace_period", self.grace_period)
        if self.kill_delay is not None:
            encode_ttl("kill_delay", self.kill_delay)


def run_handlers(
    registrations: Sequence[Registration], settings: WorkerSettings, is_stopping: Callable[[], bool]
) -> None:
    record_sigterm_handler()
    group = WorkerGroup(is_stopping, settings.grace_period)
    slots = HandlerSlots(settings.concurrency, group.is_active)

    def run_loop(registration: Registration) -> None:
        name = registration.queue_name
        limits = HandlerLimits(
            registration.task_timeout or math.inf,
            settings.kill_delay or math.inf,
            settings.uses_interrupt,
        )
        with contextlib.ExitStack() as stack:
            try:
                backup_slot = stack.enter_context(registration.backup.reserve_slot())
            except OSError as error:
                logger.warning("no task is extended while a handler holds the GIL: %s", error)
                backup_slot = None
            WorkerLoop(
                name,
                registration.create_consumer(group.is_active, backup_slot),
                registration.handler,
                registration.reserve_process,
                registration.visibility,
                limits,
                registration.retry,
                group,
                SharedSlotUser(name, slots) if len(registrations) > 1 else SlotUser(name),
                backup_slot,
            ).run()

    loops = [functools.partial(run_loop, registration) for registration in registrations]
    group.run_loops(loops * settings.concurrency)
