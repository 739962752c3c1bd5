import asyncio
import contextlib
import hashlib
import inspect
import os
import sys
import threading

import pytest
from fake_cluster import Reply, create_failure
from support import wait_for_call_threads, wait_until

import wayline
import wayline.aio

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 30_000, "key": "key"}


@pytest.fixture
def client(fake):
    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    with contextlib.closing(wayline.aio.Client(fake.endpoints)) as client:
        yield client


@pytest.mark.parametrize("name", wayline.aio.__all__)
def test_class_has_every_method_of_its_blocking_namesake(name):
    def list_public_names(module):
        return {name for name, _ in inspect.getmembers(getattr(module, name)) if name[0] != "_"}

    assert list_public_names(wayline) - list_public_names(wayline.aio) <= {"wait_for_loss"}


@pytest.mark.parametrize("is_granted", [True, False])
def test_cancelled_acquisition_stops_polling_and_releases_a_late_grant(fake, client, is_granted):
    cancelled = threading.Event()
    reply = {"token": "7", "valid_for_ms": 30_000} if is_granted else create_failure("LEASE_HELD")
    fake.set_replies("acquire", lambda: cancelled.wait() and reply)

    async def cancel_acquisition():
        acquisition = asyncio.create_task(client.lease("key"))
        await asyncio.to_thread(wait_until, lambda: fake.requests["acquire"])
        acquisition.cancel()
        await asyncio.wait([acquisition])

    asyncio.run(cancel_acquisition())
    cancelled.set()
    wait_for_call_threads()
    assert len(fake.requests["acquire"]) == 1
    assert fake.get_values("release", "token") == ([7] if is_granted else [])


def test_worker_survives_an_exit_and_completes_until_it_stops(fake, client):
    stop = asyncio.Event()

    async def handle_task(task):
        if not fake.requests["nack"]:
            sys.exit("invalid argument")
        await task.check_valid()
        stop.set()
        return wayline.Completion(b"abc")

    asyncio.run(client.get_queue("jobs").run_worker(handle_task, stop=stop))
    assert fake.get_values("nack", "error")[0].startswith("SystemExit: invalid argument")
    assert fake.get_values("complete", "state") == ["YWJj"]


@pytest.mark.parametrize(
    ("cause", "expected_refunds"), [("cancel", [True]), ("timeout", [None]), ("loss", [])]
)
def test_cancelled_handler_is_not_completed(fake, client, suspend_machine, cause, expected_refunds):
    stop = asyncio.Event()
    fake.set_replies("extend", create_failure("FENCED"))

    async def run_worker():
        async def suppress_cancellation(task):
            stop.set()
            if cause == "cancel":
                worker.cancel()
            elif cause == "loss":
                suspend_machine(15)
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()

        task_timeout = 0.2 if cause == "timeout" else None
        worker = asyncio.create_task(
            client.get_queue("jobs").run_worker(
                suppress_cancellation, stop=stop, task_timeout=task_timeout
            )
        )
        with contextlib.suppress(asyncio.CancelledError):
            await worker

    asyncio.run(run_worker())
    assert not fake.requests["complete"]
    assert fake.get_values("nack", "refund_attempt") == expected_refunds


def test_cancelled_download_does_not_replace_its_file_later(fake, client, tmp_path, monkeypatch):
    path, barrier = tmp_path / "checkpoint", threading.Barrier(2, timeout=60)
    headers = {"Wayline-Version": 1, "Wayline-Sha256": hashlib.sha256(b"old").hexdigest()}
    fake.set_replies("state", Reply(b"old", headers=headers))
    monkeypatch.setattr(os, "fsync", lambda descriptor: (barrier.wait(), barrier.wait()))

    async def cancel_download():
        download = asyncio.create_task(client.download_state("key", path))
        await asyncio.to_thread(barrier.wait)
        download.cancel()
        await asyncio.wait([download])

    asyncio.run(cancel_download())
    path.write_bytes(b"new")
    barrier.wait()
    wait_for_call_threads()
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"new"]


@pytest.mark.parametrize("is_done", [True, False])
def test_result_of_asyncio_wait_completes_only_finished_work(fake, client, is_done):
    stop = asyncio.Event()

    async def handle_task(task):
        stop.set()
        future = asyncio.Future()
        if is_done:
            future.set_result(None)
        return await asyncio.wait([future], timeout=0)

    with contextlib.nullcontext() if is_done else pytest.raises(TypeError):
        asyncio.run(client.get_queue("jobs").run_worker(handle_task, stop=stop))
    assert len(fake.requests["complete"]) == is_done
