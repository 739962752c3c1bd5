"""The tracking of a handler's work changes nothing that the handler can observe."""

import asyncio
import contextlib
import gc
import multiprocessing.pool
import os
import subprocess
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
from fake_cluster import Reply
from support import start_worker, wait_until

import wayline

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 600_000, "key": "k"}


class Part:
    pass


@pytest.fixture
def run_handler(fake, fake_client):
    """Returns the error of the attempt, or None."""

    def run_once(handler):
        stop = threading.Event()
        fake.set_replies("dequeue", {"messages": [DELIVERY]}, Reply(delay=0.05))
        queue = fake_client.get_queue("jobs")
        queue.run_worker(lambda task: stop.set() or handler(), stop=stop, visibility=600)
        return next(iter(fake.get_values("nack", "error")), None)

    return run_once


def create_in_executor():
    was_submitted = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: was_submitted.wait() and Part())
        was_submitted.set()
        return future.result()


def create_in_pool():
    with multiprocessing.pool.ThreadPool(1) as pool:
        return pool.apply_async(Part).get()


def create_in_coroutine():
    async def create_part():
        return Part()

    async def await_part():
        return await asyncio.create_task(create_part())

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        return loop.run_until_complete(await_part())


def create_pipe():
    pipe = os.popen("true")
    pipe.read()
    return pipe._proc


def create_earlier_pool():
    pools = []
    for _ in range(2):
        with multiprocessing.pool.ThreadPool(1) as pool:
            pool.apply(int)
        pools.append(pool)
    return pools[0]


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize(
    "create_object",
    [create_in_executor, create_in_pool, create_in_coroutine, create_pipe, create_earlier_pool],
)
def test_object_that_the_handler_drops_is_collected(run_handler, create_object):
    def check_collection():
        reference = weakref.ref(create_object())

        def is_collected():
            subprocess._cleanup()  # It reaps the processes of dropped `Popen` objects.
            gc.collect()
            return reference() is None

        wait_until(is_collected, timeout=20)

    assert run_handler(check_collection) is None


def test_executor_accepts_a_proxy(run_handler):
    class Proxy:
        def __getattr__(self, name):
            return self

        def __call__(self):
            pass

    def submit_proxy():
        with ThreadPoolExecutor() as executor:
            executor.submit(Proxy()).result()

    assert run_handler(submit_proxy) is None


def test_coroutine_of_a_failed_attempt_does_not_resume(run_handler):
    steps = []

    async def repeat_step():
        while True:
            steps.append("step")
            await asyncio.sleep(0)

    async def raise_error():
        raise ValueError

    async def run_steps():
        await asyncio.gather(repeat_step(), raise_error())

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        assert run_handler(lambda: loop.run_until_complete(run_steps())).startswith("ValueError")
        step_count = len(steps)
        loop.run_until_complete(asyncio.sleep(0.01))
    assert len(steps) == step_count


def test_idle_loop_holds_no_descriptor(fake, fake_client):
    def list_thread_files():
        with os.scandir("/proc/self/fd") as entries:
            for entry in entries:
                with contextlib.suppress(OSError):
                    yield os.path.realpath(entry.path, strict=True)

    fake.set_replies("dequeue", Reply(delay=0.05))
    worker = wayline.Worker(fake_client, concurrency=4)
    for name in "ab":
        worker.register_handler(name, print)
    with start_worker(worker):
        wait_until(lambda: len(fake.requests["dequeue"]) > 4)
        assert not [name for name in list_thread_files() if name.endswith("/children")]
