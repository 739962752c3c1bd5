"""Prints the task rate of one Python process, on the cluster in WAYLINE_ENDPOINTS."""

import argparse
import itertools
import secrets
import threading
import time

import wayline


def measure_rate(thread_count: int, task_count: int, uses_next: bool) -> None:
    queue = wayline.Client().get_queue(f"rate-{secrets.token_hex(4)}")
    # The surplus keeps every thread busy until the end.
    for start in range(0, task_count + 2000, 1000):
        keys = (f"{queue.name}/{index}" for index in range(start, start + 1000))
        queue.enqueue_batch(wayline.NewMessage(bytes(200), key=key) for key in keys)
    counter, stop = itertools.count(1), threading.Event()

    def handle_task(task: wayline.Task) -> object:
        if next(counter) == task_count:
            stop.set()
        task.read_state()
        return wayline.Completion(bytes(200)) if uses_next else task.complete(bytes(200))

    threads = [
        threading.Thread(target=queue.run_worker, args=[handle_task], kwargs={"stop": stop})
        for _ in range(thread_count)
    ]
    started_at, initial_cpu_time = time.monotonic(), time.process_time()
    for thread in threads:
        thread.start()
    stop.wait()
    rate = task_count / (time.monotonic() - started_at)
    cpu_micros = (time.process_time() - initial_cpu_time) / task_count * 1e6
    print(f"{rate:.0f} tasks/s, {cpu_micros:.0f} µs of CPU a task")
    for thread in threads:
        thread.join()
    queue.delete()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=32)
    parser.add_argument("--tasks", type=int, default=10_000)
    parser.add_argument("--no-next", action="store_true", help="call task.complete in the handler")
    options = parser.parse_args()
    measure_rate(options.threads, options.tasks, not options.no_next)
