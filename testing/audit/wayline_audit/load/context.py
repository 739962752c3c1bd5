"""What the workers of one load share."""

import random
import threading
import time
import uuid
from collections.abc import Iterator
from typing import Any

from ..client import Client
from ..history import Attempt, Json


class Context:
    def __init__(self, client: Client, uses_delays: bool) -> None:
        self.client = client
        self._uses_delays = uses_delays
        # Set when the duration ends. Workers then create no work, and no longer misbehave.
        self.draining = threading.Event()
        # Names are new for each load, and need percent-encoding.
        self.prefix = f"audit {uuid.uuid4().hex[:6]}/é+%/"
        self.lease_keys = [f"{self.prefix}lease-{index}" for index in range(8)]
        self.expiring_keys = [f"{self.prefix}expiring-{index}" for index in range(10)]
        self.task_keys = [f"{self.prefix}task-{index}" for index in range(24)]
        self.message_queues = {
            self.prefix + "messages": {"partitions": 4},
            self.prefix + "single": {
                "partitions": 1,
                "max_attempts": 2,
                "max_messages_per_item": 1,
            },
        }
        self.task_queues = {
            self.prefix + "tasks": {"partitions": 3},
            self.prefix + "limited-tasks": {"partitions": 2, "max_attempts": 2},
        }
        self.queues = self.message_queues | self.task_queues

    def should_misbehave(self, probability: float) -> bool:
        return not self.draining.is_set() and random.random() < probability

    def choose_delay_field(self) -> Json:
        is_delayed = self._uses_delays and self.should_misbehave(0.2)
        return {"delay_ms": random.choice([300, 1000, 4000])} if is_delayed else {}

    def pause_randomly(self, ttl_ms: int) -> None:
        """Usually works briefly; sometimes pauses until about the end of `ttl_ms`, or beyond."""
        is_paused = self.should_misbehave(0.03)
        time.sleep(ttl_ms / 1000 * random.uniform(0.8, 2) if is_paused else random.uniform(0, 0.02))

    def repeat_until_timeout(self, timeout_seconds: float) -> Iterator[None]:
        """Yields every 0.1 s. `timeout_seconds` counts only once the faults have ended."""
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            yield
            time.sleep(0.1)
            if not self.draining.is_set():
                deadline = time.monotonic() + timeout_seconds

    def read_pages(self, operation: str, **fields: Any) -> list[Json]:
        pages = []
        while (reply := self.client.run_operation(operation, **fields)).code == "OK":
            pages.append(reply.response)
            fields["page_token"] = reply.response["next_page_token"]
            if not fields["page_token"]:
                break
        return pages

    def generate_id_fields(self) -> Json:
        """With these fields, a task's `next` travels with its completion."""
        request_id = self.client.generate_request_id()
        return {"request_id": request_id, "first_attempt": True} if request_id else {}

    def choose_id_fields(self) -> Json:
        """Returns a chosen or a generated ID, each with or without `first_attempt`."""
        fields = self.generate_id_fields() if random.random() < 0.5 else {}
        return fields | {"first_attempt": random.random() < 0.5}

    def call_with_optional_retry(self, operation: str, **fields: Any) -> Attempt:
        fields |= self.choose_id_fields()
        if self.should_misbehave(0.2):
            return self.client.call_once(operation, **fields)
        return self.client.run_operation(operation, is_unreliable=True, **fields)


def choose_ttl_ms() -> int:
    return random.choice([150, 500, 1000, 1000, 2000, 4000])


def create_state(completion_count: int = 0) -> bytes:
    """Returns a unique value. Sizes straddle the 64 KiB inline limit and the 4 MiB chunk size."""
    sizes = [50, 2000, 65_536, 65_537, 300_000, 4_194_305, 9_000_000]
    [size] = random.choices(sizes, [600, 300, 30, 50, 30, 2, 1])
    label = f"{completion_count} {uuid.uuid4().hex}\n".encode()
    return label + random.randbytes(size - len(label))


def create_body() -> bytes:
    [size] = random.choices([33, 1000, 100_000, 1_048_576], [1600, 400, 10, 1])
    return f"{uuid.uuid4().hex}\n".encode() + random.randbytes(size - 33)
