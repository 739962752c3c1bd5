"""Messages, tasks and the administration of one queue."""

import functools
import itertools
import math
import threading
import urllib.parse
from collections.abc import Callable, Iterable, Iterator, Mapping

from ._backup import Backup
from ._caller import Caller, Request
from ._consumer import Consumer
from ._errors import OutcomeUnknownError, WaylineError, create_error
from ._lease_backup import LeaseBackup
from ._models import (
    ListedMessage,
    Message,
    MessageId,
    MessageState,
    NewMessage,
    Priority,
    QueueSettings,
    QueueStatus,
    Refusal,
    encode_message,
    parse_listed_message,
    parse_message,
    parse_message_ids,
    parse_queue_settings,
    parse_queue_status,
)
from ._protocol import (
    DEFAULT_TTL,
    MAX_MESSAGE_PAGE_SIZE,
    Json,
    compute_expiry,
    encode_nack,
    encode_ttl,
)
from ._refunds import create_refund
from ._registration import Registration, WorkerSettings, run_handlers
from ._request_ids import is_generated_id, parse_partition_count
from ._retry import DEFAULT_RETRY, RetryPolicy
from ._task import Task
from ._task_timer import DEFAULT_KILL_DELAY
from ._tracing import TraceInjector, add_trace_context, capture_trace_context


class Queue:
    """A named queue, which is created by its first use. Get one from `Client.get_queue`."""

    def __init__(
        self,
        caller: Caller,
        name: str,
        get_owner: Callable[[], str],
        backup: Backup,
        lease_backup: LeaseBackup,
    ) -> None:
        if not name:
            raise ValueError("the queue name must not be empty")
        self.name = name
        self._caller = caller
        self._get_owner = get_owner
        self._path = f"/v1/queues/{urllib.parse.quote(name, safe='')}"
        self._backup = backup
        self._consumer = Consumer(caller, self._path, get_owner, lease_backup=lease_backup)

    def enqueue(
        self,
        body: bytes,
        *,
        key: str | None = None,
        delay: float = 0,
        priority: Priority = "normal",
        attributes: Mapping[str, str] | None = None,
        group: str | None = None,
        unique_id: str | None = None,
        unique_for: float | None = None,
        request_id: str | None = None,
    ) -> MessageId:
        """Enqueues one message, a task if it has a `key`, and returns its ID."""
        message = NewMessage(
            body,
            key=key,
            delay=delay,
            priority=priority,
            attributes=attributes,
            group=group,
            unique_id=unique_id,
            unique_for=unique_for,
        )
        return self.enqueue_batch([message], request_id=request_id)[0]

    def enqueue_batch(
        self, messages: Iterable[bytes | NewMessage], *, request_id: str | None = None
    ) -> list[MessageId]:
        """Enqueues all `messages` or none, and returns their IDs.

        Calls with one `request_id` take effect once within the deduplication window of 5 minutes.
        """
        if request_id == "":
            raise ValueError("request_id must not be empty: pass None for a generated one")
        fields: Json = {"messages": [encode_message(message) for message in messages]}
        if not fields["messages"]:
            return []
        # The count routes the request, so it is part of the ID. `Caller` sets both for a new ID.
        fields["partition_count"] = parse_partition_count(request_id or "")
        request = Request("POST", f"{self._path}/enqueue", fields, request_id=request_id)
        if injector := self._caller.trace_injector:
            return parse_message_ids(self._send_traced_enqueue(request, injector))
        return parse_message_ids(self._caller.call_enqueue(request))

    def _send_traced_enqueue(self, request: Request, injector: TraceInjector) -> Json:
        request_id, kept_contexts = request.request_id or "", self._caller.kept_contexts
        context = (
            kept_contexts.get_context(request_id) if request_id else capture_trace_context(injector)
        )
        add_trace_context(request.fields["messages"], context or {})
        sent_fields: Json = {}
        request.record_attempt = lambda _, fields: sent_fields.update(fields)
        try:
            return self._caller.call_enqueue(request)
        except OutcomeUnknownError:
            if context is not None and not request_id:
                kept_contexts.keep_context(sent_fields["request_id"], context)
            raise
        except WaylineError as error:
            is_context_lost = context is None and is_generated_id(request_id)
            if not (is_context_lost and error.code == "REQUEST_ID_CONFLICT"):
                raise
            raise OutcomeUnknownError(
                f"request_id {request_id!r} may have been applied with a trace context that this"
                " client lacks; only the client of the first call can settle it",
                "OUTCOME_UNKNOWN",
            ) from error

    def dequeue(
        self, max_messages: int = 1, *, visibility: float = DEFAULT_TTL, wait: float | None = 0
    ) -> list[Message]:
        """Returns messages that stay hidden for `visibility` seconds and do not extend themselves.

        Waits up to `wait` seconds for the first one, or without limit if `wait` is None.
        """
        _check_max_messages(max_messages)
        for deliveries, sent_at in self._consumer.poll_deliveries(max_messages, visibility, wait):
            if messages := self._parse_valid_messages(deliveries, sent_at):
                return messages
        return []

    def ack_and_dequeue(
        self, messages: Iterable[Message], max_messages: int = 1, *, visibility: float = DEFAULT_TTL
    ) -> tuple[list[Refusal], list[Message]]:
        """Like `ack`, and also returns up to `max_messages` ready messages from the same call.

        That halves a batch consumer's round trips. It does not wait: without messages, `dequeue`.
        """
        _check_max_messages(max_messages)
        return self._send_receipts(
            "ack", messages, next=self._consumer.create_fields(max_messages, visibility)
        )

    def ack(self, messages: Iterable[Message]) -> list[Refusal]:
        """Removes `messages`. Returns those that were refused, as their delivery had ended."""
        return self._send_receipts("ack", messages)[0]

    def nack(
        self,
        messages: Iterable[Message],
        *,
        delay: float = 0,
        error: str = "",
        refund_attempt: bool = False,
        dead_letter: bool = False,
    ) -> list[Refusal]:
        """Makes `messages` ready again after `delay` seconds. Returns those that were refused.

        The other arguments are as in `Task.nack`.
        """
        return self._send_receipts(
            "nack", messages, **encode_nack(delay, error, refund_attempt, dead_letter)
        )[0]

    def extend(
        self, messages: Iterable[Message], *, visibility: float = DEFAULT_TTL
    ) -> list[Refusal]:
        """Hides `messages` for `visibility` seconds from now. Returns those that were refused."""
        visibility_ms = encode_ttl("visibility", visibility)
        return self._send_receipts("extend", messages, visibility_ms=visibility_ms)[0]

    def receive_task(
        self, *, visibility: float = DEFAULT_TTL, wait: float | None = 0
    ) -> Task | None:
        """Returns one delivery that extends itself, or None after `wait` seconds."""
        return self._consumer.receive_task(visibility, wait)

    def run_worker(
        self,
        handler: Callable[[Task], object],
        *,
        visibility: float = DEFAULT_TTL,
        stop: threading.Event | None = None,
        concurrency: int = 1,
        task_timeout: float | None = None,
        grace_period: float | None = None,
        kill_delay: float | None = DEFAULT_KILL_DELAY,
        retry: RetryPolicy = DEFAULT_RETRY,
    ) -> None:
        """Calls `handler` for each task until `stop` is set, also after outages.

        A task is completed when `handler` returns, unless `handler` has ended the task. A returned
        `Completion`, `FollowUp` or list of `FollowUp` is committed. If `handler` raises, or returns
        those inside another value, the error is logged and `retry` decides about the next
        attempt. If it returns unfinished work, such as a coroutine, the task returns to the queue
        and this method raises `TypeError`.

        A `concurrency` above 1 runs that many handlers on threads. A handler that runs for
        `task_timeout` seconds, not counting suspensions, is interrupted and its attempt fails.
        One that still runs `grace_period` seconds after `stop` is set is interrupted too, but its
        attempt is refunded. In both cases its subprocesses are killed, and the task keeps its key
        until its work has ended. If that takes `kill_delay` seconds, this process exits; with None
        it waits without limit. The work of a handler that raises or loses its lease ends likewise.
        """
        run_handlers(
            [self._create_registration(handler, visibility, task_timeout, retry)],
            WorkerSettings(concurrency, grace_period, kill_delay),
            (stop or threading.Event()).is_set,
        )

    def _create_registration(
        self,
        handler: Callable[[Task], object],
        visibility: float,
        task_timeout: float | None,
        retry: RetryPolicy,
    ) -> Registration:
        create_consumer = functools.partial(Consumer, self._caller, self._path, self._get_owner)
        return Registration(
            self.name, create_consumer, self._backup, handler, visibility, task_timeout, retry
        )

    def get_status(self) -> QueueStatus:
        return parse_queue_status(self._caller.call_json(Request("GET", self._path)))

    def configure(
        self,
        *,
        partitions: int | None = None,
        max_attempts: int | None = None,
        max_messages_per_item: int | None = None,
        ordered_by_key: bool | None = None,
        max_in_flight: int | None = None,
        limits: Iterable[str] | None = None,
    ) -> QueueSettings:
        """Creates the queue, or changes the given settings and keeps the others.

        `partitions` is a minimum, and 0 removes a limit. `ordered_by_key` can be turned on only
        while the queue has no messages. `limits` replaces the names of the shared limits.
        """
        if isinstance(limits, str):
            raise TypeError(f"limits is the string {limits!r}; it must be a list of names")
        changes = {
            "partitions": partitions,
            "max_attempts": max_attempts,
            "max_messages_per_item": max_messages_per_item,
            "ordered_by_key": ordered_by_key,
            "max_in_flight": max_in_flight,
            "limits": None if limits is None else {"names": list(limits)},
        }
        settings = {name: value for name, value in changes.items() if value is not None}
        request = Request("POST", f"{self._path}/settings", {"settings": settings})
        return parse_queue_settings(self._caller.call_json(request))

    def pause(self, reason: str) -> None:
        """Afterwards the queue delivers nothing until `resume`. It still accepts messages."""
        self._caller.call_json(Request("POST", f"{self._path}/pause", {"reason": reason}))

    def resume(self) -> None:
        self._caller.call_json(Request("POST", f"{self._path}/resume"))

    def purge(self) -> int:
        """Removes every message, except tasks whose key is held, and returns their count."""
        return self._count_messages(Request("POST", f"{self._path}/purge"))

    def redrive(self) -> int:
        """Makes every dead letter ready again, and returns their count."""
        return self._count_messages(Request("POST", f"{self._path}/redrive"))

    def list_messages(
        self,
        state: MessageState = "ready",
        *,
        group: str | None = None,
        key: str | None = None,
        max_messages: int | None = 100,
    ) -> list[ListedMessage]:
        """Returns up to `max_messages` of the messages in `state`, or all if that is None.

        With `group` or `key`, it returns only the messages that have those.
        """
        if max_messages is not None and max_messages < 1:
            raise ValueError(f"max_messages must be at least 1, not {max_messages}")
        if not state:
            raise ValueError("state must not be empty")
        page_size = min(max_messages or MAX_MESSAGE_PAGE_SIZE, MAX_MESSAGE_PAGE_SIZE)
        fields = {"state": state, "group": group, "key": key, "page_size": page_size}
        return list(itertools.islice(self._iterate_messages(fields), max_messages))

    def redrive_messages(self, message_ids: Iterable[str]) -> list[str]:
        """Makes the dead letters among up to 1,000 `message_ids` ready, and returns their IDs."""
        return self._edit_messages("redrive", message_ids, {})

    def delete_messages(self, message_ids: Iterable[str], *, skip: bool = False) -> list[str]:
        """Removes up to 1,000 messages, except tasks in flight. Returns the IDs of the removed.

        Their groups fail, unless `skip` is set.
        """
        return self._edit_messages("delete-messages", message_ids, {"skip": True} if skip else {})

    def delete(self) -> int:
        """Like `purge`, and also removes the queue from `Client.list_queues`."""
        return self._count_messages(Request("DELETE", self._path))

    def _iterate_messages(self, fields: Json) -> Iterator[ListedMessage]:
        while True:
            page = self._caller.call_json(Request("GET", f"{self._path}/messages", fields))
            for message in page.get("messages", []):
                yield parse_listed_message(message, fields["state"])
            if not page.get("next_page_token"):
                return
            fields["page_token"] = page["next_page_token"]

    def _edit_messages(self, operation: str, message_ids: Iterable[str], fields: Json) -> list[str]:
        # A redrive without IDs would take every dead letter.
        if not (ids := list(message_ids)):
            return []
        request = Request("POST", f"{self._path}/{operation}", {"message_ids": ids, **fields})
        return list(self._caller.call_json(request).get("message_ids", []))

    def _count_messages(self, request: Request) -> int:
        return int(self._caller.call_json(request).get("message_count", 0))

    def _send_receipts(
        self, operation: str, messages: Iterable[Message], **fields: object
    ) -> tuple[list[Refusal], list[Message]]:
        """Returns the refusals, and the messages of any `next` in `fields`."""
        if not (batch := list(messages)):
            return [], []
        if operation != "extend":
            for message in batch:
                message._deadline = -math.inf  # Also if the outcome turns out unknown.
        receipts = [message.receipt for message in batch]
        request = Request("POST", f"{self._path}/{operation}", {"receipts": receipts, **fields})
        request.is_resumable = operation == "ack"
        request.ends_grant = operation == "nack"
        if "next" in fields:
            request.create_refund = functools.partial(create_refund, self._path)
        response, sent_at = self._caller.call_timed(request)
        refusals = []
        for message, result in zip(batch, response["results"], strict=True):
            message._deadline = compute_expiry(sent_at, result)
            if failure := result.get("error"):
                refusals.append(Refusal(message, create_error(failure["message"], failure["code"])))
        dequeued = response.get("next") or {}
        self._consumer.follow_hint(dequeued)
        return refusals, self._parse_valid_messages(dequeued.get("messages", []), sent_at)

    def _parse_valid_messages(self, deliveries: list[Json], sent_at: float) -> list[Message]:
        valid_messages, expired_deliveries = [], []
        for delivery in deliveries:
            if (message := parse_message(delivery, sent_at)).is_valid:
                valid_messages.append(message)
            else:
                expired_deliveries.append(delivery)  # The servers may still hold it.
        self._caller.send_in_background(create_refund(self._path, {"messages": expired_deliveries}))
        return valid_messages


def _check_max_messages(max_messages: int) -> None:
    if max_messages < 1:
        raise ValueError(f"max_messages must be at least 1, not {max_messages}")
