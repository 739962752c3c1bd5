import asyncio
import queue
from concurrent.futures import ThreadPoolExecutor

import pytest
from fake_cluster import create_failure
from support import wait_until

import wayline
import wayline.aio
from wayline import _enqueue_windows
from wayline._clock import read_clock
from wayline._enqueue_windows import EnqueueWindows, Slot

ENQUEUED = {"message_ids": ["m1"]}
CONGESTED = {**ENQUEUED, "is_congested": True}


@pytest.fixture
def replies(fake, monkeypatch):
    """Each enqueue takes its reply from this queue. A window starts with 2 slots."""
    monkeypatch.setattr(_enqueue_windows, "INITIAL_LIMIT", 2)
    replies = queue.SimpleQueue()
    fake.set_replies("enqueue", replies.get)
    yield replies
    for _ in range(20):
        replies.put(ENQUEUED)


def get_window(client):
    [window] = client._caller._enqueue_windows._windows.values()
    return window


def wait_for_slots(client, open_count, waiting_count):
    def count_slots():
        windows = list(client._caller._enqueue_windows._windows.values())
        return [(len(window.open_slots), len(window.waiting_slots)) for window in windows]

    wait_until(lambda: count_slots() == [(open_count, waiting_count)])


def test_window_falls_to_one_call_and_grows_again(fake, replies):
    with wayline.Client(fake.endpoints) as client, ThreadPoolExecutor(8) as pool:
        calls = [pool.submit(client.get_queue("jobs").enqueue, b"x") for _ in range(8)]
        wait_for_slots(client, 2, 6)
        for reply, open_count, waiting_count in [
            (CONGESTED, 1, 6),
            (CONGESTED, 1, 5),
            (CONGESTED, 1, 4),
            (ENQUEUED, 1, 3),
            (ENQUEUED, 2, 1),
        ]:
            replies.put(reply)
            wait_for_slots(client, open_count, waiting_count)
        wait_until(lambda: len(fake.requests["enqueue"]) == 7)
        for _ in range(3):
            replies.put(ENQUEUED)
        assert [call.result() for call in calls] == ["m1"] * 8
        assert not client._caller._enqueue_windows._windows


def test_refusal_shrinks_the_window(fake, replies):
    with wayline.Client(fake.endpoints) as client, ThreadPoolExecutor(1) as pool:
        replies.put(create_failure("OVERLOADED"))
        call = pool.submit(client.get_queue("jobs").enqueue, b"x")
        wait_until(lambda: len(fake.requests["enqueue"]) == 2)
        assert get_window(client).limit < 2
        replies.put(ENQUEUED)
        assert call.result() == "m1"


def fill_window(windows, path, expires_in=3600):
    for _ in range(2):
        slot = Slot(path, read_clock() + expires_in)
        slot.thread_id = 0  # The slot is not that of the calling thread.
        assert windows.acquire_slot(slot, 0, lambda: None)


@pytest.mark.parametrize(
    ("request_id", "expected_error"),
    [(None, wayline.UnavailableError), ("mine", wayline.OutcomeUnknownError)],
)
def test_waiting_enqueue_times_out_unsent(fake, replies, request_id, expected_error):
    with wayline.Client(fake.endpoints, timeout=0.2) as client:
        fill_window(client._caller._enqueue_windows, "/v1/queues/jobs/enqueue")
        with pytest.raises(expected_error, match="behind other enqueues"):
            client.get_queue("jobs").enqueue(b"x", request_id=request_id)
        assert not fake.requests["enqueue"]
        assert not get_window(client).waiting_slots


def test_full_window_blocks_no_other_queue(fake, replies):
    with wayline.Client(fake.endpoints) as client:
        fill_window(client._caller._enqueue_windows, "/v1/queues/jobs/enqueue")
        replies.put(ENQUEUED)
        assert client.get_queue("other").enqueue(b"x") == "m1"


def test_cancelled_coroutine_leaves_the_window_unsent(fake, replies):
    async def cancel_enqueue():
        async with wayline.aio.Client(fake.endpoints) as client:
            blocking = client._blocking
            fill_window(blocking._caller._enqueue_windows, "/v1/queues/jobs/enqueue")
            call = asyncio.create_task(client.get_queue("jobs").enqueue(b"x"))
            await asyncio.to_thread(wait_for_slots, blocking, 2, 1)
            call.cancel()
            await asyncio.to_thread(wait_for_slots, blocking, 2, 0)

    asyncio.run(cancel_enqueue())
    assert not fake.requests["enqueue"]


def test_slot_that_was_never_released_expires(replies):
    windows = EnqueueWindows()
    fill_window(windows, "path", expires_in=0)
    assert windows.acquire_slot(Slot("path", 0), read_clock() + 60, lambda: None)


def test_signal_handler_does_not_wait_for_its_own_thread(replies):
    windows = EnqueueWindows()
    for _ in range(3):
        assert windows.acquire_slot(Slot("path", read_clock() + 60), 0, lambda: None)
