"""The job and the arguments of JavaJobWorker.java, for both Python clients."""

import asyncio
import os
import signal
import sys
import threading
import time
from pathlib import Path

import wayline
import wayline.aio

FINISH_FILE = Path("finish")
STEP_DURATION = 0.05
GRACE_PERIOD = int(os.environ["GRACE_SECONDS"])
QUEUE_NAME = sys.argv[2]
OPTIONS = dict(
    zip(["visibility", "concurrency", "task_timeout"], map(int, sys.argv[3:]))
)


def start_job(task):
    name, step = task.body.decode().split()
    with Path(f"{name}.starts").open("a") as starts:
        print(step, file=starts)
    if "failing" in name:
        sys.exit(1)


def is_job_done(task):
    return b"short" in task.body or FINISH_FILE.exists()


def create_completion(task):
    if not task.key:
        return None
    step = int(task.body.split()[1])
    follow_up = wayline.FollowUp(
        QUEUE_NAME, f"{task.key} {step + 1}".encode(), key=task.key
    )
    return wayline.Completion(
        b"%d" % step, follow_ups=[] if FINISH_FILE.exists() else [follow_up]
    )


def run_job(task):
    start_job(task)
    while True:
        time.sleep(STEP_DURATION)
        task.check_valid()
        if is_job_done(task):
            return create_completion(task)


async def run_job_asynchronously(task):
    start_job(task)
    while True:
        await asyncio.sleep(STEP_DURATION)
        await task.check_valid()
        if is_job_done(task):
            return create_completion(task)


async def run_asyncio_worker():
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    queue = wayline.aio.Client().get_queue(QUEUE_NAME)
    await queue.run_worker(
        run_job_asynchronously, stop=stop, grace_period=GRACE_PERIOD, **OPTIONS
    )


def run_blocking_worker():
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    queue = wayline.Client().get_queue(QUEUE_NAME)
    queue.run_worker(run_job, stop=stop, grace_period=GRACE_PERIOD, **OPTIONS)


if sys.argv[1] == "asyncio":
    asyncio.run(run_asyncio_worker())
else:
    run_blocking_worker()
