"""The handle for one delivery that extends itself."""

import functools
import hashlib
import json
import os
from collections.abc import Callable, Iterable
from types import TracebackType

from . import _state
from ._caller import Caller, Request, compute_attempt_timeout
from ._error_text import format_error
from ._errors import GroupClosedError, OutcomeUnknownError, WaylineError
from ._lease import LeaseHandle
from ._lease_backup import LeaseBackup
from ._models import Completion, FollowUp, State, StateInfo, encode_message, parse_message
from ._protocol import (
    MAX_INLINE_STATE_BYTES,
    Json,
    encode_bytes,
    encode_duration,
    encode_nack,
    get_single_result,
)
from ._refunds import create_refund
from ._renewer import Renewer, logger
from ._result_tracker import ResultTracker
from ._retry import DEFAULT_RETRY
from ._tracing import add_trace_context, capture_trace_context, select_follow_up_context

# The backup process must be able to repeat a call that delivers a task, from a record of 8 KiB.
_MAX_BYTES_WITH_NEXT = 6 << 10


class Task(LeaseHandle):
    """A delivered task, which holds its key.

    A `with` block completes it, or returns it to its queue if the block raises. A message that was
    enqueued without a key has an empty `key` and no state, and completing it acknowledges it.
    """

    def __init__(
        self,
        caller: Caller,
        queue_path: str,
        delivery: Json,
        sent_at: float,
        visibility: float,
        backup: LeaseBackup | None = None,
    ) -> None:
        message = parse_message(delivery, sent_at)
        self.message_id = message.message_id
        self.body = message.body
        self.attributes = message.attributes
        self.group = message.group
        self.attempt = message.attempt
        """The number of this delivery, from 1."""
        self.last_error = message.last_error
        """The `error` of an earlier attempt's nack."""
        self._failure_count = message.attempt - 1 - message.uncounted_attempts
        self._has_progress = bool((delivery.get("state") or {}).get("is_progress"))
        self._receipt = message.receipt
        self._queue_path = queue_path
        self._needs_completion = True
        self._has_completed = False  # By `complete`, which a block also calls.
        self._is_taken_over = False  # The worker has ended the lease, to end the handler's work.
        self._was_stopped = False
        self._result_tracker = ResultTracker()
        self._retry = DEFAULT_RETRY
        self._trace_context: dict[str, str] | None = None  # From a handler's process.
        self._is_grace_period_over: Callable[[], bool] = lambda: False
        self._visibility = visibility
        name = f"key {message.key!r}" if message.key else f"message {message.message_id}"
        extension = self._create_request(
            "extend", visibility_ms=encode_duration("visibility", visibility)
        )
        renewer = Renewer(caller, name, extension, visibility, message._deadline)
        super().__init__(caller, message.key or "", delivery, renewer, backup)

    @property
    def is_cancelled(self) -> bool:
        """Whether a renewal has reported that the task's group was cancelled. It stays held."""
        return self._renewer.is_cancelled

    def check_valid(self) -> None:
        """Also raises `GroupClosedError` once `is_cancelled`, as `write_state` then does."""
        super().check_valid()
        if self.is_cancelled:
            raise GroupClosedError(f"the group {self.group!r} was cancelled", "GROUP_CLOSED")

    def read_progress(self) -> State | None:
        """Returns the key's state if an attempt of this message wrote it, else None.

        Resume from this. `read_state` also returns what the key's other tasks have written.
        """
        state = self.read_state()
        self._renewer.check_valid()  # After a lapse during the read, it could be the next holder's.
        return state if self._is_progress(state) else None

    def download_progress(self, path: str | os.PathLike[str]) -> StateInfo | None:
        """Like `download_state`, for the state that an earlier attempt of this message wrote."""
        if not self._has_progress:
            return None
        state = self.download_state(path)
        self._renewer.check_valid()  # As in `read_progress`.
        return state

    def complete(
        self, state: _state.StateSource | None = None, *, follow_ups: Iterable[FollowUp] = ()
    ) -> int:
        """Atomically stores `state`, enqueues `follow_ups`, ends the task and frees its key.

        Returns the version of the key's state, which stays as it is if `state` is None. After an
        `OutcomeUnknownError` the task is delivered again if, and only if, it did not complete.
        """
        response, _ = self._send_completion(Completion(state, follow_ups=follow_ups))
        self._has_completed = True
        return int(response.get("version", 0))

    def nack(
        self,
        delay: float | None = None,
        *,
        error: str = "",
        refund_attempt: bool = False,
        dead_letter: bool = False,
    ) -> None:
        """Returns the task to its queue, unless it has ended already.

        The default `delay` follows the worker's `RetryPolicy`. The first 4 KiB of `error` are
        stored with the message. With `refund_attempt`, the attempt does not count toward the
        queue's `max_attempts`. With `dead_letter`, no further attempt is made.
        """
        if refund_attempt and dead_letter:
            raise ValueError("dead_letter and refund_attempt are both set; set one")
        self._needs_completion = False
        if delay is None:
            delay = self._retry._draw_delay(self._failure_count)
        fields = encode_nack(delay, error, refund_attempt, dead_letter)
        self._end_lease(self._create_request("nack", **fields))

    def __enter__(self) -> "Task":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if self._renewer.is_inherited():
            return
        if error is None and self._result_tracker.has_pending_result:
            return
        try:
            if error is None and self._needs_completion:
                self.complete()
        except BaseException as completion_error:
            error = completion_error
            raise
        finally:
            if error is None or isinstance(error, Exception):
                self._fail_attempt(error)
            else:
                self._refund_attempt(error)  # KeyboardInterrupt is not the task's failure.

    def _report_dropped_result(self) -> None:
        """After a nack nothing is lost, because the message remains."""
        if self._has_completed:
            logger.error(
                "the handler of message %s with key %r returned a result after `with task:` or"
                " `complete` had completed the task, so the returned follow-ups or state were"
                " dropped; pass them to `complete`, or return them without that block",
                self.message_id,
                self.key,
            )

    def _is_progress(self, state: StateInfo | None) -> bool:
        """Only this delivery's token can have replaced the state that came with it."""
        granted_version = self.initial_state.version if self.initial_state else 0
        return state is not None and (self._has_progress or state.version != granted_version)

    def _send_completion(
        self,
        completion: Completion,
        next_fields: Json | None = None,
        record_attempt: Callable[[str, Json], None] | None = None,
        ack_wait: float = 0,
    ) -> tuple[Json, float]:
        """Returns the response and its send time.

        `next_fields` ask for the next delivery, for which an ack waits up to `ack_wait` seconds.
        """
        # If this call fails, an empty completion at the block's end would drop its follow-ups.
        self._needs_completion = False
        follow_ups = [encode_message(follow_up) for follow_up in completion.follow_ups]
        if follow_ups and (injector := self._caller.trace_injector):
            context = self._trace_context or capture_trace_context(injector)
            add_trace_context(follow_ups, select_follow_up_context(context, self.attributes))
        fields: Json = {"receipt": self._receipt, "follow_ups": follow_ups}
        if self.key:
            if completion.state is not None:
                fields |= self._prepare_checkpoint(completion.state)
            request = Request("POST", f"{self._queue_path}/complete", fields)
        elif completion.state is None and not fields["follow_ups"]:
            request = self._create_request("ack")
        else:
            raise ValueError(f"state and follow_ups need a key; message {self.message_id} has none")
        if next_fields and len(json.dumps(fields)) <= _MAX_BYTES_WITH_NEXT:
            request.record_attempt = record_attempt
            request.fields["next"] = next_fields
            if ack_wait and not self.key:
                request.fields["wait_ms"] = int(ack_wait * 1000)
            request.create_refund = functools.partial(create_refund, self._queue_path)
        request.is_resumable = True
        request.attempt_timeout = compute_attempt_timeout(self._visibility)

        def send_request() -> tuple[Json, float]:
            response, sent_at = self._caller.call_timed(request)
            try:
                get_single_result(response)
            except WaylineError:  # A refused ack can still deliver `next`.
                self._caller.send_in_background(create_refund(self._queue_path, response))
                raise
            return response, sent_at

        return self._renewer.send_ending_call(send_request)

    def _fail_attempt(self, error: BaseException | None) -> None:
        """Returns the task after `error`, which is no failure after a loss or `Client.close`."""
        if self._is_interrupted() or self._caller.is_closed:
            self._refund_attempt(error)
        else:
            self._return_to_queue(error, refund_attempt=False)

    def _refund_attempt(self, error: BaseException | None) -> None:
        self._return_to_queue(error, refund_attempt=True)

    def _is_interrupted(self) -> bool:
        is_lost = self._renewer.get_loss_reason() is not None
        return self._was_stopped or (is_lost and not self._is_taken_over)

    def _return_to_queue(self, cause: BaseException | None, *, refund_attempt: bool) -> None:
        """Like `nack`, but logs a failure, which would hide the exception that is in flight."""
        try:
            delay = 0 if refund_attempt else None
            is_final = not refund_attempt and self._retry._is_final(cause, self._failure_count)
            self.nack(
                delay,
                error=format_error(cause),
                refund_attempt=refund_attempt,
                dead_letter=is_final,
            )
        except WaylineError as error:
            logger.warning("nack of message %s failed: %s", self.message_id, error)

    def _create_request(self, operation: str, **fields: object) -> Request:
        path = f"{self._queue_path}/{operation}"
        return Request(
            "POST", path, {"receipts": [self._receipt], **fields}, ends_grant=operation == "nack"
        )

    def _prepare_checkpoint(self, state: _state.StateSource) -> Json:
        """Stages only a large state, because a bearer token for the queue alone cannot stage."""
        with _state.open_upload(state) as upload:
            if upload.size <= MAX_INLINE_STATE_BYTES:
                data = b"".join(upload.read_chunks())
                return {"state": encode_bytes(data), "sha256": hashlib.sha256(data).hexdigest()}
            fields = {"key": self.key, "token": self.token, "stage": True}
            try:
                with self._renewer.guard_call():
                    response = _state.put_state(
                        self._caller, upload, fields, self._check_grace_period
                    )
            except OutcomeUnknownError:
                self._renewer.stop()  # After this error, the caller relies on a redelivery.
                raise
            return {"staged_state": response["staged_state"]}

    def _check_grace_period(self) -> None:
        """The upload of a returned checkpoint runs after the handler's timer has ended."""
        if self._is_grace_period_over():
            self._was_stopped = True
            raise TimeoutError("the worker's grace_period ended during the checkpoint's upload")
