"""Short pipelines that combine groups, unique IDs, queue settings and edits of single messages."""

import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from ..history import Json
from .backlogs import create_checkpoint, create_label, drain_backlog, has_messages
from .context import Context

CONSUMER_COUNT = 4
PRODUCER_COUNT = 2
PRIORITIES = ("high", "normal", "low")
LISTED_STATES = ("ready", "delayed", "blocked", "in_flight")
FINAL_STATES = ("finished", "failed", "cancelled")
DRAIN_TIMEOUT_SECONDS = 90


class Pipeline:
    """One new queue and group. The group's follow-ups go to a second queue."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._client = context.client
        self._queue = f"{context.prefix}pipeline-{uuid.uuid4().hex[:8]}"
        self._result_queue = f"{self._queue}-results"
        self._group = f"{self._queue}-group"
        self._keys = [f"{self._queue}-{index}" for index in range(3)]
        self._drained = threading.Event()

    def run_to_end(self) -> None:
        settings = {
            "partitions": random.choice([1, 4]),
            "max_attempts": random.choice([1, 2]),
            "ordered_by_key": random.random() < 0.4,
            "max_in_flight": random.choice([0, 0, 0, 2, 3]),
        }
        self._client.run_operation("configure_queue", queue=self._queue, settings=settings)
        self._client.run_operation("configure_queue", queue=self._result_queue, settings={})
        follow_ups = [{"queue": self._result_queue, "body": create_label()} for _ in range(2)]
        self._client.run_operation("create_group", group=self._group, follow_ups=follow_ups)
        with ThreadPoolExecutor(CONSUMER_COUNT + PRODUCER_COUNT) as executor:
            try:
                consumers = [executor.submit(self._consume_messages) for _ in range(CONSUMER_COUNT)]
                self._enqueue_batches()
                producers = [executor.submit(self._enqueue_batches) for _ in range(PRODUCER_COUNT)]
                self._edit_messages(random.choice(LISTED_STATES))
                self._client.run_operation("close_group", group=self._group)
                for producer in producers:
                    producer.result()
                self._enqueue_batches()
                state = self._operate_until_drained()
            finally:
                self._drained.set()
            for consumer in consumers:
                consumer.result()
        if state == "finished":
            for _ in self._context.repeat_until_timeout(DRAIN_TIMEOUT_SECONDS):
                status = self._client.run_operation("get_queue", queue=self._result_queue).response
                if status.get("ready_count", 0) >= len(follow_ups):
                    break
        drain_backlog(self._context, self._result_queue)
        for key in self._keys:
            self._client.run_operation("get_state", key=key)

    def _create_message(self) -> Json:
        return {
            "body": create_label(),
            "key": random.choice(["", *self._keys]),
            "group": self._group,
            "priority": random.choice(PRIORITIES),
            "attributes": random.choice([{}, {"é trace": uuid.uuid4().hex, "empty": ""}]),
            **self._context.choose_delay_field(),
        }

    def _enqueue_batches(self) -> None:
        for _ in range(3):
            messages = [self._create_message() for _ in range(random.randint(1, 4))]
            for message in messages:
                if random.random() < 0.4:
                    message["unique_id"] = f"é {random.randrange(4)}"
            self._context.call_with_optional_retry("enqueue", queue=self._queue, messages=messages)

    def _consume_messages(self) -> None:
        while not self._drained.is_set():
            reply = self._client.run_operation(
                "dequeue", queue=self._queue, wait_ms=1000, **self._choose_dequeue_fields()
            )
            deliveries = list(reply.response.get("messages", []))
            while deliveries:
                deliveries += self._end_delivery(deliveries.pop(0)).get("messages", [])

    def _choose_dequeue_fields(self) -> Json:
        visibility_ms = 5000 if self._context.draining.is_set() else random.choice([500, 2000])
        return {"max_messages": random.randint(1, 3), "visibility_ms": visibility_ms}

    def _end_delivery(self, delivery: Json) -> Json:
        """Returns the result of `next`."""
        context = self._context
        context.pause_randomly(500)
        fields: Json = {"queue": self._queue}
        if context.should_misbehave(0.04):
            return {}
        if context.should_misbehave(0.2):
            fields |= context.choose_delay_field()
            self._client.run_operation("nack", receipts=[delivery["receipt"]], **fields)
            return {}
        if random.random() < 0.6:
            fields["next"] = self._choose_dequeue_fields()
        if delivery["key"]:
            follow_ups = [
                self._create_message() | {"queue": self._queue}
                for _ in range(2 if context.should_misbehave(0.2) else 0)
            ]
            checkpoint = create_checkpoint(delivery.get("state", {"data": b"0"})["data"])
            fields |= {"receipt": delivery["receipt"], "state": checkpoint}
            reply = context.call_with_optional_retry("complete", follow_ups=follow_ups, **fields)
        else:
            reply = self._client.run_operation("ack", receipts=[delivery["receipt"]], **fields)
        return dict(reply.response.get("next", {}))

    def _edit_messages(self, state: str) -> None:
        pages = self._context.read_pages(
            "list_messages", queue=self._queue, state=state, page_size=random.choice([2, 100])
        )
        message_ids = {message["message_id"] for page in pages for message in page["messages"]}
        for operation, probability in (("delete_messages", 0.1), ("redrive", 0.6)):
            if selected_ids := [each for each in message_ids if random.random() < probability]:
                fields: Json = {"queue": self._queue, "message_ids": selected_ids}
                if operation == "delete_messages":
                    fields["skip"] = random.random() < 0.7
                self._client.run_operation(operation, **fields)

    def _operate_until_drained(self) -> str:
        """Returns the group's last state."""
        state = ""
        for _ in self._context.repeat_until_timeout(DRAIN_TIMEOUT_SECONDS):
            self._edit_messages("dead" if random.random() < 0.7 else random.choice(LISTED_STATES))
            if self._context.should_misbehave(0.03):
                self._client.run_operation("cancel_group", group=self._group)
            status = self._client.run_operation("get_group", group=self._group).response
            state = status.get("state", "")
            if state in FINAL_STATES and not has_messages(self._context, self._queue):
                break
        return state


def run_pipeline(context: Context) -> None:
    Pipeline(context).run_to_end()


def refuse_completion(context: Context) -> None:
    """Completes a revoked task with `next`, which must use no attempt of the second task."""
    client, queue = context.client, f"{context.prefix}refused-{uuid.uuid4().hex[:8]}"
    messages = [{"body": create_label(), "key": f"{queue}-{index}"} for index in range(2)]
    client.run_operation("enqueue", queue=queue, messages=messages)
    reply = client.run_operation(
        "dequeue", is_unreliable=False, queue=queue, visibility_ms=1000, wait_ms=1000
    )
    for task in reply.response.get("messages", []):
        client.run_operation("revoke", key=task["key"], token=task["token"])
        fields: Json = {"receipt": task["receipt"], "state": create_label(1), "follow_ups": []}
        fields |= {"next": {"visibility_ms": 1000}, **context.generate_id_fields()}
        client.run_operation("complete", is_unreliable=False, queue=queue, **fields)
    drain_backlog(context, queue)
    for message in messages:
        client.run_operation("get_state", key=message["key"])


def drain_priorities(context: Context) -> None:
    """Dequeues a backlog one by one. A failover would restart the counts of overtaking messages."""
    client, queue = context.client, f"{context.prefix}priorities"
    priorities = ["low", "normal"] * 2 + ["high"] * 40
    messages = [{"body": create_label(), "priority": priority} for priority in priorities]
    client.run_operation("enqueue", queue=queue, messages=messages)
    receipts = []
    for _ in messages:
        reply = client.run_operation(
            "dequeue", is_unreliable=False, queue=queue, visibility_ms=600_000, wait_ms=10_000
        )
        receipts += [message["receipt"] for message in reply.response["messages"]]
    client.run_operation("ack", queue=queue, receipts=receipts)
    drain_backlog(context, queue)
