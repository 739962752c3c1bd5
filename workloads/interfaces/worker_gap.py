"""Prints the gap between the tasks of Python worker processes, on the cluster in WAYLINE_ENDPOINTS.

The gap lasts from one handler's return to the next handler's start, while tasks are waiting.
"""

import argparse
import multiprocessing
import random
import secrets
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import wayline

BATCH_SIZE = 1000
MEAN_WORK_DURATION = 0.1
FAN_OUT_BODY = b"fan out"


def list_keys(batch_key: str) -> list[str]:
    return [f"{batch_key}/{index}" for index in range(BATCH_SIZE)]


def enqueue_tasks(queue_name: str, arrival: str, task_count: int) -> None:
    batch_keys = [f"{queue_name}/{start}" for start in range(0, task_count, BATCH_SIZE)]
    with wayline.Client() as client, ThreadPoolExecutor(128) as executor:
        queue = client.get_queue(queue_name)
        for batch_key in batch_keys:
            keys = list_keys(batch_key)
            if arrival == "batch":
                queue.enqueue_batch(wayline.NewMessage(bytes(200), key=key) for key in keys)
            elif arrival == "single":
                list(executor.map(lambda key: queue.enqueue(bytes(200), key=key), keys))
            else:
                queue.enqueue(FAN_OUT_BODY, key=batch_key)


def run_worker(queue_name: str, start_time: float, end_time: float) -> list[float]:
    """Returns the gaps that ended between `start_time` and the first task after `end_time`."""
    gaps: list[float] = []
    returned_at = None
    stop = threading.Event()

    def handle_task(task: wayline.Task) -> wayline.Completion:
        nonlocal returned_at
        if returned_at is not None and time.monotonic() >= start_time:
            gaps.append(time.monotonic() - returned_at)
        task.read_state()
        time.sleep(random.uniform(0, 2 * MEAN_WORK_DURATION))
        keys = list_keys(task.key) if task.body == FAN_OUT_BODY else []
        follow_ups = [wayline.FollowUp(queue_name, bytes(200), key=key) for key in keys]
        returned_at = time.monotonic()
        return wayline.Completion(bytes(200), follow_ups=follow_ups)

    threading.Timer(end_time - time.monotonic(), stop.set).start()
    with wayline.Client() as client:
        client.get_queue(queue_name).run_worker(handle_task, stop=stop)
    return gaps


def measure_gaps(arrival: str, process_count: int, warmup: float, duration: float) -> None:
    queue_name = f"gap-{secrets.token_hex(4)}"
    # No gap is shorter than one write of 60 ms on S3 Standard.
    max_rate = process_count / (MEAN_WORK_DURATION + 0.06)
    enqueue_tasks(queue_name, arrival, int(max_rate * (warmup + duration)))
    start_time = time.monotonic() + warmup
    arguments = [(queue_name, start_time, start_time + duration)] * process_count
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        gaps = [gap for part in pool.starmap(run_worker, arguments, chunksize=1) for gap in part]
    with wayline.Client() as client:
        if client.get_queue(queue_name).delete() == 0:
            raise SystemExit("the queue ran out of tasks, so the gaps include idle time")
    percentiles = statistics.quantiles(gaps, n=100)
    print(
        f"{arrival}: {len(gaps) / duration:.0f} tasks/s,"
        f" gap p50 {percentiles[49] * 1000:.0f} ms, p99 {percentiles[98] * 1000:.0f} ms"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("arrival", choices=["batch", "fan-out", "single"], help="how tasks arrive")
    parser.add_argument("--processes", type=int, default=300)
    parser.add_argument("--warmup", type=float, default=20, metavar="SECONDS")
    parser.add_argument("--duration", type=float, default=20, metavar="SECONDS")
    options = parser.parse_args()
    measure_gaps(options.arrival, options.processes, options.warmup, options.duration)
