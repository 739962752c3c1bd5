"""Groups, unique IDs and the queue settings for pipelines, against real servers."""

import asyncio

import pytest

import wayline
import wayline.aio


def test_group_finishes_after_its_tasks_follow_ups(client):
    queue, reports = client.get_queue("grouped"), client.get_queue("grouped/reports")
    group = client.get_group("runs/1 %")
    assert group.create([wayline.FollowUp(reports.name, b"report")]).state == "open"
    queue.enqueue(b"parent", key="grouped", group=group.name)
    assert group.close() == wayline.GroupStatus("closed", 1, 0, 0, 0)
    with pytest.raises(wayline.GroupClosedError, match="runs/1 %"):
        queue.enqueue(b"late", group=group.name)

    with queue.receive_task(wait=60) as task:
        task.complete(follow_ups=[wayline.FollowUp(queue.name, b"child")])
    (child,) = queue.dequeue(wait=60)
    assert child.group == queue.list_messages("in_flight")[0].group == group.name
    assert reports.dequeue() == []
    queue.ack([child])

    assert reports.dequeue(wait=60)[0].body == b"report"
    assert group.get_status() == wayline.GroupStatus("finished", 0, 2, 0, 0)


@pytest.mark.parametrize("state", ["finished", "failed", "cancelled"])
def test_group_enqueues_only_the_follow_ups_of_its_end(client, state):
    queue, results = client.get_queue(f"ends/{state}"), client.get_queue(f"ends/{state}/results")
    group = client.get_group(queue.name)
    group.create(
        [wayline.FollowUp(results.name, b"finished")],
        failure_follow_ups=[wayline.FollowUp(results.name, b"failed")],
        cancel_follow_ups=[wayline.FollowUp(results.name, b"cancelled")],
    )
    queue.enqueue(b"", key=queue.name, group=group.name)
    with queue.receive_task(wait=60) as task:
        task.complete(follow_ups=[wayline.FollowUp(f"{queue.name}/other", b"", no_group=True)])
    message_id = queue.enqueue(b"", group=group.name)
    group.close()

    if state == "cancelled":
        group.cancel()
    else:
        queue.delete_messages([message_id], skip=state == "finished")

    (result,) = results.dequeue(10, wait=60)
    status = group.get_status()
    assert (result.body.decode(), status.state) == (state, state)
    assert result.attributes.get("wayline.reason", "") == status.reason
    assert (status.skipped_count, not status.reason) == (state == "finished",) * 2


def test_completion_that_a_group_refuses_returns_its_task(client):
    queue = client.get_queue("refused")
    queue.enqueue(b"", key="refused")
    with (
        pytest.raises(wayline.NotFoundError),
        queue.receive_task(visibility=900, wait=60) as task,
    ):
        task.complete(b"state", follow_ups=[wayline.FollowUp(queue.name, b"", group="absent")])
    assert "absent" in queue.dequeue(wait=60)[0].last_error
    assert client.read_state("refused") is None


def test_asyncio_client_has_unique_ids_settings_and_cancel(cluster):
    async def use_client():
        async with wayline.aio.Client(cluster.endpoints, timeout=120) as client:
            queue, group = client.get_queue("cancelled"), client.get_group("cancelled")
            await queue.configure(ordered_by_key=True)
            settings = await queue.configure(max_in_flight=3)
            assert (settings.ordered_by_key, settings.max_in_flight) == (True, 3)
            await group.create()
            first_id = await queue.enqueue(b"1", group=group.name, unique_id="a", unique_for=900)
            assert (await group.cancel()).state == "cancelled"
            second_id = await queue.enqueue(b"2", group=group.name, unique_id="a")
            assert second_id == first_id
            assert (first_id.is_duplicate, second_id.is_duplicate) == (False, True)
            await client.get_group("rerun").create()
            with pytest.raises(wayline.InvalidRequestError, match='of the group "cancelled"'):
                await queue.enqueue(b"3", group="rerun", unique_id="a")
            assert await queue.dequeue() == []

    asyncio.run(use_client())


@pytest.mark.parametrize("fields", [{"group": ""}, {"unique_id": ""}, {"unique_for": 0}])
def test_value_that_would_turn_its_feature_off_is_refused(fake_client, fields):
    with pytest.raises(ValueError, match=next(iter(fields))):
        fake_client.get_queue("jobs").enqueue(b"", **fields)
