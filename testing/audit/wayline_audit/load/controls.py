"""Shared limits, pauses, the cancel of running tasks, and schedules."""

import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from ..history import Json
from .backlogs import create_messages, drain_backlog, finish_delivery
from .context import Context

QUEUE_COUNT = 3
CONSUMERS_PER_QUEUE = 3
STEP_COUNT = 8
SCHEDULE_PERIOD_MS = 60_000
TIMEOUT_SECONDS = 30


def choose_limit_settings(is_rate: bool) -> Json:
    if is_rate:
        return {"rate_per_second": random.choice([3, 8]), "burst": random.choice([2, 5])}
    return {"max_concurrent": random.choice([2, 3, 6])}


class LimitedQueues:
    """New queues that share a concurrency limit, a rate limit or both, and are paused at times."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._client = context.client
        prefix = f"{context.prefix}limited-{uuid.uuid4().hex[:8]}"
        self._queues = [f"{prefix}-{index}" for index in range(QUEUE_COUNT)]
        self._keys = [f"{prefix}-key-{index}" for index in range(10)]
        kinds = random.choice([[False], [True], [False, True]])
        self._is_rate_by_limit = {f"{prefix}-limit-{is_rate}": is_rate for is_rate in kinds}
        self._stopped = threading.Event()

    def run_to_end(self) -> None:
        limits = list(self._is_rate_by_limit)
        for limit in limits:
            self._put_limit(limit)
        for queue in self._queues:
            settings = {"partitions": random.choice([1, 4]), "limits": {"names": limits}}
            self._client.run_operation("configure_queue", queue=queue, settings=settings)
            self._enqueue_batch(queue)
        with ThreadPoolExecutor(QUEUE_COUNT * CONSUMERS_PER_QUEUE) as executor:
            try:
                consumers = [
                    executor.submit(self._consume_messages, queue)
                    for queue in self._queues * CONSUMERS_PER_QUEUE
                ]
                for _ in range(STEP_COUNT):
                    self._run_step(random.choice(self._queues))
            finally:
                self._stopped.set()
            for consumer in consumers:
                consumer.result()
            list(executor.map(lambda queue: drain_backlog(self._context, queue), self._queues))
        for key in self._keys:
            self._client.run_operation("get_state", key=key)

    def _put_limit(self, limit: str) -> None:
        settings = choose_limit_settings(self._is_rate_by_limit[limit])
        self._client.run_operation("put_limit", limit=limit, **settings)

    def _enqueue_batch(self, queue: str) -> None:
        messages = create_messages([*self._keys, *[""] * len(self._keys)], 6)
        self._context.call_with_optional_retry("enqueue", queue=queue, messages=messages)

    def _run_step(self, queue: str) -> None:
        is_paused = random.random() < 0.3
        if is_paused:
            self._client.run_operation("pause_queue", queue=queue, reason="audit")
        elif random.random() < 0.3:
            self._put_limit(random.choice(list(self._is_rate_by_limit)))
        self._enqueue_batch(queue)
        time.sleep(random.uniform(0.5, 1.5))
        if is_paused:
            self._client.run_operation("resume_queue", queue=queue)

    def _consume_messages(self, queue: str) -> None:
        while not self._stopped.is_set():
            fields: Json = {"max_messages": random.randint(1, 2), "visibility_ms": 3000}
            reply = self._client.run_operation("dequeue", queue=queue, wait_ms=1000, **fields)
            deliveries = list(reply.response.get("messages", []))
            while deliveries:
                delivery = deliveries.pop(0)
                time.sleep(random.uniform(0, 0.5))
                if not self._context.should_misbehave(0.03):
                    deliveries += finish_delivery(self._context, queue, delivery)


def run_limited_queues(context: Context) -> None:
    LimitedQueues(context).run_to_end()


def cancel_running_task(context: Context) -> None:
    """Extends a delivery before its group's cancel, and then until a result has `is_cancelled`."""
    client, queue = context.client, f"{context.prefix}cancelled-{uuid.uuid4().hex[:8]}"
    client.run_operation("create_group", group=queue, follow_ups=[])
    messages = [each | {"group": queue} for each in create_messages([queue, ""], 1)]
    client.run_operation("enqueue", queue=queue, messages=messages)
    reply = client.run_operation("dequeue", queue=queue, visibility_ms=5000, wait_ms=1000)
    receipts = [delivery["receipt"] for delivery in reply.response.get("messages", [])]
    fields: Json = {"queue": queue, "receipts": receipts}
    if receipts:
        client.run_operation("extend", visibility_ms=5000, **fields)
    client.run_operation("cancel_group", group=queue)
    if receipts:
        for _ in context.repeat_until_timeout(TIMEOUT_SECONDS):
            reply = client.run_operation("extend", visibility_ms=5000, **fields)
            results = reply.response.get("results", [])
            if any(not result["ok"] or result.get("is_cancelled") for result in results):
                break
        client.run_operation("ack", **fields)
    drain_backlog(context, queue)


def run_schedule(context: Context) -> None:
    """Repeats a schedule's put during the faults, and then lists its tasks, which nobody takes."""
    client, name = context.client, f"{context.prefix}schedule-{uuid.uuid4().hex[:8]}"
    fields: Json = {"schedule": name, "cron": "* * * * *", "time_zone": "UTC"}
    fields |= {"queue": name, "key": name}
    # A replay of a put reports the next occurrence at its own time.
    first_put = client.run_operation("put_schedule", is_unreliable=False, **fields)
    while not context.draining.wait(random.uniform(1, 10)):
        client.run_operation("put_schedule", is_unreliable=False, **fields)
    end_ms = int(client.run_operation("get_time").response["time_ms"])
    times = range(int(first_put.response["next_time_ms"]), end_ms, SCHEDULE_PERIOD_MS)
    for _ in context.repeat_until_timeout(TIMEOUT_SECONDS):
        reply = client.run_operation("list_scheduled_tasks", queue=name, page_size=1000)
        if len(reply.response.get("messages", [])) >= len(times):
            break
    client.run_operation("delete_schedule", schedule=name)
