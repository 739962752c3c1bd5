"""Finds the partition of a queue that has messages, and takes deliveries from it."""

import functools
from collections.abc import Callable, Iterator

from ._background import run_cleanup
from ._backup import Slot
from ._caller import Caller, Request, compute_attempt_timeout
from ._clock import read_clock
from ._errors import LeaseLostError, WaylineError
from ._lease_backup import LeaseBackup
from ._long_wait import LongWait
from ._models import Completion
from ._protocol import MAX_ACK_WAIT, Json, compute_wait_ms, encode_ttl
from ._refunds import create_refund
from ._task import Task

# Other consumers can empty each hinted partition first, so a call that is overdue must give up.
_MAX_OVERDUE_HINT_COUNT = 8
_MIN_POLL_DURATION = 1.0
# The time for a partition to learn of a completion or a release from before a dequeue.
_MIN_WAIT_IF_WITHHELD = 1.0


class Consumer:
    """Starts at partition 0, and stays at a partition until a server names another."""

    def __init__(
        self,
        caller: Caller,
        queue_path: str,
        get_owner: Callable[[], str],
        is_active: Callable[[], bool] = lambda: True,
        backup_slot: Slot | None = None,
        lease_backup: LeaseBackup | None = None,
    ) -> None:
        self._lease_backup = lease_backup
        self._backup_slot = backup_slot
        self._is_active = is_active
        self._caller = caller
        self._queue_path = queue_path
        self._get_owner = get_owner
        self._partition = 0
        self._open_completion: Request | None = None
        # Whether an ack should wait for the next message. A wait that finds none costs a write.
        self._is_queue_busy = False

    def poll_deliveries(
        self, max_messages: int, visibility: float, wait: float | None
    ) -> Iterator[tuple[list[Json], float]]:
        """Yields each non-empty dequeue result with its send time, until `wait` ends."""
        long_wait = LongWait(wait)
        poll_duration = max(visibility / 3, _MIN_POLL_DURATION)
        fields = self.create_fields(max_messages, visibility)
        overdue_hint_count = 0
        while overdue_hint_count <= _MAX_OVERDUE_HINT_COUNT and self._is_active():
            # A frozen server shows only when the poll ends, and the retry must then still find
            # the delivery valid.
            poll_deadline = min(long_wait.deadline, read_clock() + poll_duration)
            fields |= {"partition": self._partition, "wait_ms": compute_wait_ms(poll_deadline)}
            request = Request(
                "POST",
                f"{self._queue_path}/dequeue",
                fields,
                attempt_timeout=compute_attempt_timeout(visibility),
                may_resume_if_unknown=self._is_active,
                create_refund=functools.partial(create_refund, self._queue_path),
                record_attempt=self._create_recorder(visibility),
            )
            try:
                response, sent_at = self._caller.call_timed(request)
            except WaylineError as error:
                long_wait.record_failure(error)
                continue
            has_hint = self.follow_hint(response)
            if deliveries := response.get("messages"):
                yield deliveries, sent_at
            if response.get("has_withheld_messages"):
                long_wait.restart_if_shorter(_MIN_WAIT_IF_WITHHELD)
            if long_wait.has_ended():
                if not has_hint:
                    break
                overdue_hint_count += 1
        long_wait.check_settled()

    def receive_task(self, visibility: float, wait: float | None) -> Task | None:
        for deliveries, sent_at in self.poll_deliveries(1, visibility, wait):
            if task := self._create_task(deliveries, sent_at, visibility):
                return task
        return None

    def complete_and_receive(
        self, task: Task, completion: Completion, visibility: float
    ) -> Task | None:
        """Completes `task`, and returns the next one if the same call delivered it."""
        publish_attempt = self._create_recorder(visibility)
        refund = functools.partial(create_refund, self._queue_path)

        def record_attempt(path: str, fields: Json) -> None:
            self._open_completion = Request("POST", path, dict(fields), create_refund=refund)
            if publish_attempt:
                publish_attempt(path, fields)

        # The message's renewals go on until the response.
        ack_wait = min(MAX_ACK_WAIT, visibility / 6) if self._is_queue_busy else 0
        response, sent_at = task._send_completion(
            completion, self.create_fields(1, visibility), record_attempt, ack_wait
        )
        dequeued = response.get("next") or {}
        self.follow_hint(dequeued)
        return self._create_task(dequeued.get("messages", []), sent_at, visibility)

    def end_completion(self) -> None:
        """Records that the last completion has left no delivery without an owner."""
        self._open_completion = None

    def refund_next_task(self) -> None:
        """Gives back what the last completion has delivered, unless `end_completion` followed."""
        if request := self._open_completion:
            run_cleanup(lambda: self._caller.repeat_and_refund(request))

    def _create_recorder(self, visibility: float) -> Callable[[str, Json], None] | None:
        slot = self._backup_slot
        return functools.partial(slot.publish_call, visibility=visibility) if slot else None

    def create_fields(self, max_messages: int, visibility: float) -> Json:
        return {
            "max_messages": max_messages,
            "visibility_ms": encode_ttl("visibility", visibility),
            "owner": self._get_owner(),
        }

    def follow_hint(self, response: Json) -> bool:
        if (hint := response.get("hint_partition")) is not None:
            self._partition = hint
        return hint is not None

    def _create_task(
        self, deliveries: list[Json], sent_at: float, visibility: float
    ) -> Task | None:
        self._is_queue_busy = read_clock() - sent_at < MAX_ACK_WAIT
        for delivery in deliveries:
            try:
                return Task(
                    self._caller,
                    self._queue_path,
                    delivery,
                    sent_at,
                    visibility,
                    self._lease_backup,
                )
            except BaseException as error:
                refund = create_refund(self._queue_path, {"messages": [delivery]})
                self._caller.send_in_background(refund)
                if not isinstance(error, LeaseLostError):  # One that ended in transit is no error.
                    raise
        return None
