"""The job and the arguments of JavaJobWorker.java, for both Python clients."""

import asyncio
import sys
import time
from pathlib import Path

import wayline
import wayline.aio

FINISH_FILE = Path("finish")
STEP_DURATION = 0.05
QUEUE_NAME = sys.argv[2]
OPTIONS = dict(zip(["visibility", "concurrency", "task_timeout"], map(int, sys.argv[3:])))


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
    follow_up = wayline.FollowUp(QUEUE_NAME, f"{task.key} {step + 1}".encode(), key=task.key)
    return wayline.Completion(b"%d" % step, follow_ups=[] if FINISH_FILE.exists() else [follow_up])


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


if sys.argv[1] == "asyncio":
    queue = wayline.aio.Client().get_queue(QUEUE_NAME)
    asyncio.run(queue.run_worker(run_job_asynchronously, **OPTIONS))
else:
    wayline.Client().get_queue(QUEUE_NAME).run_worker(run_job, **OPTIONS)
