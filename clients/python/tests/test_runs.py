"""Listing, explaining, pausing, redriving and tracing runs, against real servers."""

import asyncio
import os
import socket
import time

import pytest
from support import wait_until

import wayline
import wayline.aio


def test_stuck_run_is_found_explained_paused_and_redriven(client):
    queue, group = client.get_queue("stuck/parse"), client.get_group("stuck/1 %")
    queue.configure(max_attempts=1)
    group.create()
    queue.enqueue(b"", key="stuck/north", group=group.name)
    group.close()
    with queue.receive_task(wait=60) as task:
        (running,) = queue.list_messages("in_flight", key="stuck/north")
        task.nack(error="invalid row")
    queue.enqueue(b"", key="stuck/other", delay=3600)

    (listed,) = client.list_groups("stuck/", state=["open", "closed"], newer_than=3600)
    description = client.get_group(listed.name).describe()

    assert running.running_attempt.owner == f"{socket.gethostname()}:{os.getpid()}"
    assert abs(description.created_time - time.time()) < 3600
    assert description.queues == {queue.name: wayline.GroupQueueCounts(0, 0, 1, 0, 0)}
    (dead,) = description.awaited_messages
    assert (dead.queue, dead.state, dead.key) == (queue.name, "dead", "stuck/north")
    assert [(each.attempt, each.error) for each in dead.attempts] == [(1, "invalid row")]
    assert queue.list_messages("delayed", group=group.name) == []
    assert list(client.list_groups("stuck/", older_than=3600)) == []

    queue.pause("INC-42")
    assert group.redrive() == wayline.GroupStatus("closed", 1, 0, 0, 0)
    wait_until(lambda: queue.get_status().ready_count == 1)
    assert (queue.dequeue(), queue.get_status().pause_reason) == ([], "INC-42")
    queue.resume()
    queue.ack(queue.dequeue(wait=60))
    wait_until(lambda: list(client.list_groups("stuck/", state="finished")))


def test_invalid_filters_and_reasons_are_refused(client):
    with pytest.raises(wayline.InvalidRequestError, match='state is "stuck"'):
        list(client.list_groups(state="stuck"))
    with pytest.raises(ValueError, match="state must not be empty"):
        list(client.list_groups(state=[]))
    with pytest.raises(wayline.InvalidRequestError, match="group is empty"):
        client.get_queue("filters").list_messages(group="")
    with pytest.raises(wayline.InvalidRequestError, match="reason is empty"):
        client.get_queue("filters").pause("")


def test_running_task_learns_of_the_cancel_and_keeps_its_key(client):
    queue, group = client.get_queue("aborted"), client.get_group("aborted")
    group.create()
    queue.enqueue(b"", key="aborted", group=group.name)
    with queue.receive_task(visibility=6, wait=60) as task:
        task.check_valid()
        group.cancel()

        wait_until(lambda: task.is_cancelled)

        with pytest.raises(wayline.GroupClosedError, match="'aborted' was cancelled"):
            task.check_valid()
        with pytest.raises(wayline.GroupClosedError):
            task.write_state(b"progress")
        assert client.get_lease("aborted").held
    assert client.read_state("aborted") is None


@pytest.fixture
def tracer():
    # Only the environment of the oldest Python has the package.
    return pytest.importorskip("opentelemetry.sdk.trace").TracerProvider().get_tracer("test")


def test_trace_continues_from_the_enqueue_through_follow_ups(cluster, tracer):
    from opentelemetry import propagate

    def assert_parent(task, span):
        context = span.get_span_context()
        assert f"-{context.trace_id:032x}-{context.span_id:016x}-" in task.attributes["traceparent"]

    follow_ups = [wayline.FollowUp("trace", b"", key="trace", attributes={"tenant": "7"})]
    with wayline.Client(cluster.endpoints, timeout=120, trace_injector=propagate.inject) as traced:
        queue = traced.get_queue("trace")
        with tracer.start_as_current_span("schedule") as root:
            queue.enqueue(b"", key="trace")
        task = queue.receive_task(wait=60)
        assert_parent(task, root)
        with tracer.start_as_current_span("parse", propagate.extract(task.attributes)) as child:
            task.complete(follow_ups=follow_ups)
        with tracer.start_as_current_span("another trace"):
            queue.receive_task(wait=60).complete(follow_ups=follow_ups)
        queue.receive_task(wait=60).complete(follow_ups=follow_ups)  # No span is current.

        with queue.receive_task(wait=60) as task:
            assert_parent(task, child)
            assert task.attributes["tenant"] == "7"


def test_context_is_omitted_where_it_would_cause_a_refusal(cluster, tracer):
    from opentelemetry import propagate

    with wayline.Client(cluster.endpoints, timeout=120, trace_injector=propagate.inject) as client:
        queue = client.get_queue("trace/omitted")
        for _ in range(2):
            with tracer.start_as_current_span("schedule"):
                queue.enqueue(b"", request_id="once")
        with tracer.start_as_current_span("schedule"):
            queue.enqueue(b"", attributes={str(index): "" for index in range(32)})
        assert sorted(len(each.attributes) for each in queue.list_messages()) == [0, 32]


def test_asyncio_client_lists_groups_and_passes_the_current_span(cluster, tracer):
    from opentelemetry import propagate

    async def use_client():
        options = {"timeout": 120, "trace_injector": propagate.inject}
        async with wayline.aio.Client(cluster.endpoints, **options) as client:
            queue, group = client.get_queue("trace/aio"), client.get_group("trace/aio")
            await group.create()
            with tracer.start_as_current_span("schedule"):
                await queue.enqueue(b"", group=group.name)
            assert [each.name async for each in client.list_groups("trace/a")] == [group.name]
            assert (await group.describe()).status.pending_count == 1
            async with await queue.receive_task(visibility=6, wait=60) as task:
                assert "traceparent" in task.attributes
                await group.cancel()
                await asyncio.to_thread(wait_until, lambda: task.is_cancelled)
                with pytest.raises(wayline.GroupClosedError):
                    await task.check_valid()

    asyncio.run(use_client())
