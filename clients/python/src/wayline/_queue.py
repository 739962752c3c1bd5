"""Messages, tasks and the administration of one queue."""

import contextlib
import inspect
import math
import os
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterable, Iterator

from ._caller import Caller, Request, jitter
from ._errors import (
    DataCorruptedError,
    LeaseLostError,
    OutcomeUnknownError,
    UnavailableError,
    create_error,
)
from ._models import (
    Message,
    NewMessage,
    QueueSettings,
    QueueStatus,
    Refusal,
    encode_message,
    parse_message,
    parse_queue_settings,
    parse_queue_status,
)
from ._protocol import (
    DEFAULT_TTL,
    Json,
    compute_expiry,
    compute_wait_deadline,
    compute_wait_ms,
    encode_duration,
    encode_ttl,
)
from ._renewer import logger
from ._task import Task

# Other consumers can empty each hinted partition first, so a call that is overdue must give up.
_MAX_OVERDUE_HINT_COUNT = 4
# An idle worker notices its stop event after at most this many seconds.
_WORKER_POLL_DURATION = 5.0


class Queue:
    """A named queue, which is created by its first use. Get one from `Client.get_queue`."""

    def __init__(self, caller: Caller, name: str, get_owner: Callable[[], str]) -> None:
        if not name:
            raise ValueError("the queue name must not be empty")
        self.name = name
        self._caller = caller
        self._get_owner = get_owner
        self._path = f"/v1/queues/{urllib.parse.quote(name, safe='')}"

    def enqueue(
        self,
        body: bytes,
        *,
        key: str | None = None,
        delay: float = 0,
        request_id: str | None = None,
    ) -> str:
        """Enqueues one message, a task if it has a `key`, and returns its ID."""
        message = NewMessage(body, key=key, delay=delay)
        return self.enqueue_batch([message], request_id=request_id)[0]

    def enqueue_batch(
        self, messages: Iterable[bytes | NewMessage], *, request_id: str | None = None
    ) -> list[str]:
        """Enqueues all `messages` or none, and returns their IDs.

        Calls with one `request_id` take effect once within the deduplication window of 5 minutes.
        """
        fields = {"messages": [encode_message(message) for message in messages]}
        if not fields["messages"]:
            return []
        request = Request("POST", f"{self._path}/enqueue", fields, request_id=request_id)
        return list(self._caller.call_json(request)["message_ids"])

    def dequeue(
        self, max_messages: int = 1, *, visibility: float = DEFAULT_TTL, wait: float | None = 0
    ) -> list[Message]:
        """Returns messages that stay hidden for `visibility` seconds and do not extend themselves.

        Waits up to `wait` seconds for the first one, or without limit if `wait` is None.
        """
        if max_messages < 1:
            raise ValueError(f"max_messages must be at least 1, not {max_messages}")
        for deliveries, sent_at in self._poll_deliveries(max_messages, visibility, wait):
            messages = [parse_message(delivery, sent_at) for delivery in deliveries]
            now = time.monotonic()
            if valid_messages := [message for message in messages if now < message.expires_at]:
                return valid_messages
        return []

    def ack(self, messages: Iterable[Message]) -> list[Refusal]:
        """Removes `messages`. Returns those that were refused, as their delivery had ended."""
        return self._send_receipts("ack", messages)

    def nack(self, messages: Iterable[Message], *, delay: float = 0) -> list[Refusal]:
        """Makes `messages` ready again after `delay` seconds. Returns those that were refused."""
        return self._send_receipts("nack", messages, delay_ms=encode_duration("delay", delay))

    def extend(
        self, messages: Iterable[Message], *, visibility: float = DEFAULT_TTL
    ) -> list[Refusal]:
        """Hides `messages` for `visibility` seconds from now. Returns those that were refused."""
        visibility_ms = encode_ttl("visibility", visibility)
        return self._send_receipts("extend", messages, visibility_ms=visibility_ms)

    def receive_task(
        self, *, visibility: float = DEFAULT_TTL, wait: float | None = 0
    ) -> Task | None:
        """Returns one delivery that extends itself, or None after `wait` seconds."""
        for deliveries, sent_at in self._poll_deliveries(1, visibility, wait):
            with contextlib.suppress(LeaseLostError):  # It ended in transit, and is redelivered.
                return Task(self._caller, self._path, deliveries[0], sent_at, visibility)
        return None

    def run_worker(
        self,
        handler: Callable[[Task], object],
        *,
        visibility: float = DEFAULT_TTL,
        stop: threading.Event | None = None,
    ) -> None:
        """Calls `handler` for one task at a time until `stop` is set, also after outages.

        A task is completed when `handler` returns, unless `handler` has ended it. If `handler`
        raises, the exception is logged and the task returns to the queue with a backoff.
        """
        if inspect.iscoroutinefunction(handler) or inspect.isgeneratorfunction(handler):
            raise TypeError(
                "handler must not be a coroutine or generator function: it would not run"
            )
        stop = stop or threading.Event()
        process_id = os.getpid()  # A child that `handler` forks must not become a second worker.
        while not stop.is_set() and os.getpid() == process_id:
            try:
                task = self.receive_task(visibility=visibility, wait=_WORKER_POLL_DURATION)
            except (DataCorruptedError, OutcomeUnknownError, UnavailableError) as error:
                # A damaged object holds only some of the messages; the others are delivered.
                logger.warning("dequeue from queue %r failed: %s", self.name, error)
                stop.wait(jitter.uniform(0, _WORKER_POLL_DURATION))
                continue
            if task is None:
                continue
            try:
                with task:
                    handler(task)
            except Exception:
                if os.getpid() != process_id:
                    raise
                logger.exception(
                    "attempt %d of message %s in queue %r failed",
                    task.attempt,
                    task.message_id,
                    self.name,
                )

    def get_status(self) -> QueueStatus:
        return parse_queue_status(self._caller.call_json(Request("GET", self._path)))

    def configure(
        self,
        *,
        partitions: int | None = None,
        max_attempts: int = 0,
        max_messages_per_item: int = 0,
    ) -> QueueSettings:
        """Creates the queue or replaces its settings. `partitions` is fixed once it exists."""
        settings = {
            "partitions": partitions or 0,
            "max_attempts": max_attempts,
            "max_messages_per_item": max_messages_per_item,
        }
        request = Request("PUT", self._path, {"settings": settings})
        return parse_queue_settings(self._caller.call_json(request))

    def purge(self) -> int:
        """Removes every message, except tasks whose key is held, and returns their count."""
        return self._count_messages(Request("POST", f"{self._path}/purge"))

    def redrive(self) -> int:
        """Makes every dead letter ready again, and returns their count."""
        return self._count_messages(Request("POST", f"{self._path}/redrive"))

    def delete(self) -> int:
        """Like `purge`, and also removes the queue from `Client.list_queues`."""
        return self._count_messages(Request("DELETE", self._path))

    def _count_messages(self, request: Request) -> int:
        return int(self._caller.call_json(request).get("message_count", 0))

    def _poll_deliveries(
        self, max_messages: int, visibility: float, wait: float | None
    ) -> Iterator[tuple[list[Json], float]]:
        """Yields each non-empty dequeue result with its send time, until `wait` ends."""
        deadline = compute_wait_deadline(wait)
        fields: Json = {
            "max_messages": max_messages,
            "visibility_ms": encode_ttl("visibility", visibility),
            "owner": self._get_owner(),
        }
        overdue_hint_count = 0
        while overdue_hint_count <= _MAX_OVERDUE_HINT_COUNT:
            # Without a partition the server hashes the request ID, which a retry repeats.
            fields["wait_ms"] = compute_wait_ms(deadline)
            request = Request("POST", f"{self._path}/dequeue", fields)
            response, sent_at = self._caller.call_timed(request)
            if deliveries := response.get("messages"):
                yield deliveries, sent_at
            fields["partition"] = response.get("hint_partition")
            if time.monotonic() >= deadline:
                if fields["partition"] is None:
                    return
                overdue_hint_count += 1

    def _send_receipts(
        self, operation: str, messages: Iterable[Message], **fields: int
    ) -> list[Refusal]:
        if not (batch := list(messages)):
            return []
        if operation != "extend":
            for message in batch:
                message.expires_at = -math.inf  # Also if the outcome turns out unknown.
        receipts = [message.receipt for message in batch]
        request = Request("POST", f"{self._path}/{operation}", {"receipts": receipts, **fields})
        response, sent_at = self._caller.call_timed(request)
        refusals = []
        for message, result in zip(batch, response["results"], strict=True):
            message.expires_at = compute_expiry(sent_at, result)
            if failure := result.get("error"):
                refusals.append(Refusal(message, create_error(failure["message"], failure["code"])))
        return refusals
