"""Runs the workers, drains the queues and reads the final state."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from ..client import Client, Credentials
from . import backlogs, controls, keys, leases, pipelines, queues
from .context import Context

Worker = Callable[[Context], None]

PRODUCER_THREAD_COUNTS: dict[Worker, int] = {
    leases.hold_lease: 14,
    leases.hold_task_key: 2,
    leases.read_key: 8,
    queues.produce_messages: 5,
    queues.clear_queue: 2,
    queues.exhaust_attempts: 2,
    backlogs.run_backlog: 1,
    pipelines.run_pipeline: 4,
    pipelines.refuse_completion: 1,
    keys.create_key: 2,
    keys.read_versions: 2,
    keys.use_expiring_key: 3,
    lambda context: context.client.send_due_replay(): 10,
}
CONTROL_THREAD_COUNTS: dict[Worker, int] = {
    controls.run_limited_queues: 3,
    controls.cancel_running_task: 2,
    controls.run_schedule: 4,
}
CONSUMER_THREAD_COUNTS: dict[Worker, int] = {
    queues.consume_messages: 8,
    queues.consume_tasks: 16,
    queues.redrive_dead_letters: 1,
}
DRAIN_TIMEOUT_SECONDS = 180


def run_load(
    endpoints: list[str],
    duration_seconds: float,
    wait_for_faults: Callable[[], object],
    history_path: Path,
    uses_delays: bool,
    uses_controls: bool,
    credentials: Credentials,
) -> None:
    """The queues drain after `duration_seconds`, once `wait_for_faults` has returned too."""
    with history_path.open("x") as history_file, ThreadPoolExecutor(100) as executor:
        context = Context(Client(endpoints, history_file, credentials), uses_delays)
        drained = threading.Event()

        def repeat_worker(worker: Worker, stop: threading.Event) -> None:
            while not stop.wait(random.uniform(0, 0.1)):
                worker(context)

        def start_workers(counts: dict[Worker, int], stop: threading.Event) -> list[Future[None]]:
            workers = [worker for worker, count in counts.items() for _ in range(count)]
            return [executor.submit(repeat_worker, worker, stop) for worker in workers]

        for queue, settings in context.queues.items():
            reply = context.client.run_operation("configure_queue", queue=queue, settings=settings)
            if reply.code != "OK":
                raise RuntimeError(f"configure_queue failed on {endpoints}: {reply.response}")
        keys.put_policies(context)
        print(f"Recording into {history_path.parent}", flush=True)
        try:
            producers = start_workers(PRODUCER_THREAD_COUNTS, context.draining)
            if uses_controls:
                producers += start_workers(CONTROL_THREAD_COUNTS, context.draining)
            consumers = start_workers(CONSUMER_THREAD_COUNTS, drained)
            time.sleep(duration_seconds)
            wait_for_faults()
            context.draining.set()
            for producer in producers:
                producer.result()
            queues.wait_until_drained(context, DRAIN_TIMEOUT_SECONDS)
        finally:
            context.draining.set()
            drained.set()
        for consumer in consumers:
            consumer.result()
        leases.queue_waiters(context)
        pipelines.drain_priorities(context)
        for key in context.lease_keys + context.task_keys + context.expiring_keys:
            context.client.run_operation("acquire", is_unreliable=False, key=key, wait_ms=60_000)
            context.client.run_operation("get_state", key=key)
