"""`HandlerTester` gives a handler what a cluster gives it."""

import asyncio
import contextlib
import secrets
import sys
import threading
from concurrent.futures import Future

import pytest

import wayline
from wayline import Completion, FollowUp
from wayline.testing import HandlerTester

ATTRIBUTES = {str(index): "" for index in range(30)}
LARGE_STATE = bytes(100_000)


def write_and_read(task):
    task.write_state(b"first", expected_version=1)
    task.delete_state()
    version = task.write_state(b"second", expected_version=0)
    return Completion(b"%d %s" % (version, task.read_progress().data))


def fail_after_write(task):
    task.write_state(b"part 1")
    raise ValueError


def raise_permanent_error(task):
    raise wayline.PermanentError("invalid row")


def return_follow_up(**fields):
    return lambda task: Completion(
        b"new", follow_ups=[FollowUp(**{"queue": "out", "body": b"", **fields})]
    )


HANDLERS = {
    "nothing": (lambda task: None, "completed"),
    "state": (lambda task: Completion(task.read_state().data + task.body), "completed"),
    "no progress": (lambda task: Completion(b"%r" % task.read_progress()), "completed"),
    "large state": (lambda task: Completion(LARGE_STATE), "completed"),
    "writes": (write_and_read, "completed"),
    "follow-up": (return_follow_up(key="k", attributes={"a": "b"}, priority="high"), "completed"),
    "version mismatch": (lambda task: task.write_state(b"", expected_version=7), "retried"),
    "exception": (fail_after_write, "retried"),
    "exit": (lambda task: sys.exit(2), "retried"),
    "permanent error": (raise_permanent_error, "dead"),
    "nested follow-up": (lambda task: {"next": FollowUp("out", b"")}, "retried"),
    "text state": (lambda task: Completion("text"), "retried"),
    "no queue": (return_follow_up(queue=""), "retried"),
    "long queue": (return_follow_up(queue="q" * 257), "retried"),
    "long key": (return_follow_up(key="k" * 1025), "retried"),
    "large body": (return_follow_up(body=bytes(2 << 20)), "retried"),
    "long delay": (return_follow_up(delay=15 * 86_400), "retried"),
    "priority": (return_follow_up(priority="urgent"), "retried"),
    "attribute name": (return_follow_up(attributes={"": "b"}), "retried"),
    "101 groups": (
        lambda task: [FollowUp("out", b"", group=str(index)) for index in range(101)],
        "retried",
    ),
    "many values": (lambda task: [FollowUp("out", b"", attributes=ATTRIBUTES)] * 8000, "retried"),
    "two groups": (return_follow_up(group="g", no_group=True), "retried"),
}


@pytest.mark.parametrize(("handler", "expected_ending"), HANDLERS.values(), ids=HANDLERS)
def test_tester_and_cluster_agree(client, handler, expected_ending):
    key, queue, stop = secrets.token_hex(), client.get_queue(secrets.token_hex()), threading.Event()
    with client.lease(key) as lease:
        lease.write_state(b"old")
    queue.enqueue(b"body", key=key)

    def run_once(task):
        stop.set()
        return handler(task)

    retry = wayline.RetryPolicy(initial_delay=300)
    queue.run_worker(run_once, stop=stop, retry=retry)
    tester = HandlerTester(handler, retry=retry)
    tester.set_state(key, b"old")
    with contextlib.suppress(Exception, SystemExit):
        tester.run_task(b"body", key=key)

    status = queue.get_status()
    ending = "dead" if status.dead_count else "retried" if status.delayed_count else "completed"
    assert tester.last_attempt.ending == ending == expected_ending
    assert tester.get_state(key) == client.read_state(key).data


def test_retry_has_the_progress_and_error_of_its_message():
    def resume_work(task):
        if not (progress := task.read_progress()):
            fail_after_write(task)
        return FollowUp(
            "out", b"%d %s %s" % (task.attempt, progress.data, task.last_error[:10].encode())
        )

    tester = HandlerTester(resume_work)
    for _ in range(2):  # Another message does not resume the first one's work.
        with pytest.raises(ValueError):  # noqa: PT011
            tester.run_task()
    assert tester.retry_task().follow_ups == [FollowUp("out", b"2 part 1 ValueError")]
    with pytest.raises(ValueError, match="no further attempt"):
        tester.retry_task()


@pytest.mark.parametrize(
    ("handler", "error_type", "ending"),
    [(lambda task: sys.exit(2), SystemExit, "dead"), (lambda task: Future(), TypeError, "retried")],
)
def test_attempt_counts_as_in_a_worker(handler, error_type, ending):
    tester = HandlerTester(handler, retry=wayline.RetryPolicy(max_attempts=1))
    with pytest.raises(error_type):
        tester.run_task()
    assert tester.last_attempt.ending == ending


def test_revoked_lease_completes_nothing():
    def lose_lease(task):
        tester.revoke_lease()
        return Completion(b"new")

    tester = HandlerTester(lose_lease)
    with pytest.raises(wayline.LeaseLostError):
        tester.run_task()
    assert (tester.last_attempt.ending, tester.get_state("key")) == ("retried", None)


async def write_body(task):
    await task.write_state(task.body)


class BodyWriter:
    async def __call__(self, task):
        await write_body(task)


@pytest.mark.parametrize("handler", [write_body, BodyWriter(), lambda task: write_body(task)])
def test_async_handler_gets_an_async_task(handler):
    tester = HandlerTester(handler)
    assert tester.run_task(b"body").ending == "completed"
    assert tester.get_state("key") == b"body"


def test_async_handler_runs_inside_an_async_test():
    async def run_test():
        return HandlerTester(write_body).run_task().ending

    assert asyncio.run(run_test()) == "completed"


def test_follow_up_from_an_async_block_is_committed():
    async def handle_task(task):
        async with task:
            return wayline.FollowUp("next", b"")

    assert len(HandlerTester(handle_task).run_task(b"").follow_ups) == 1


@pytest.mark.xfail(strict=True, reason="the block does not see a result from another context")
def test_constant_from_a_block_is_committed():
    follow_up = wayline.FollowUp("next", b"")

    def handle_task(task):
        with task:
            return follow_up

    assert HandlerTester(handle_task).run_task(b"").follow_ups


def return_follow_up_after_block(task):
    with task:
        pass
    return wayline.FollowUp("next", b"")


def test_result_after_a_block_is_reported(caplog):
    HandlerTester(return_follow_up_after_block).run_task(b"")
    assert "follow-ups or state were dropped" in caplog.text


@pytest.mark.xfail(strict=True, reason="the block has completed the task before the result exists")
def test_result_after_a_block_is_committed():
    assert HandlerTester(return_follow_up_after_block).run_task(b"").follow_ups
