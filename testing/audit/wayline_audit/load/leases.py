"""Workers that use leases and state. Each function is one iteration."""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from ..history import Json
from .context import Context, choose_ttl_ms, create_state


def hold_lease(context: Context) -> None:
    client, key, ttl_ms = context.client, random.choice(context.lease_keys), choose_ttl_ms()
    grant = context.call_with_optional_retry(
        "acquire", key=key, ttl_ms=ttl_ms, owner=uuid.uuid4().hex, wait_ms=random.choice([0, 1500])
    )
    if grant.code != "OK":
        return
    lease: Json = {"key": key, "token": grant.response["token"]}
    version = grant.response.get("state", {}).get("version", 0)
    for step in range(random.randint(1, 4)):
        context.pause_randomly(ttl_ms)
        if random.random() < 0.3:
            client.run_operation("renew", **lease, ttl_ms=ttl_ms)
        else:
            version = write_state(context, lease, version, step)
    if context.should_misbehave(0.04):
        return
    if random.random() < 0.5:
        client.run_operation("release", **lease)
    else:
        # The sequence is above every one of `write_state`.
        client.run_operation("put_state", **lease, data=create_state(), release=True, sequence=100)
    if context.should_misbehave(0.1):
        client.run_operation("put_state", **lease, data=create_state())


def write_state(context: Context, lease: Json, version: int, step: int) -> int:
    """Returns the newest known version. Some preconditions are stale on purpose."""
    preconditions: list[Json] = [
        {},
        {"expected_version": max(0, version - random.choice([0, 0, 1]))},
        {"sequence": step + random.randint(1, 3)},
    ]
    fields = lease | random.choice(preconditions)
    if random.random() < 0.05:
        reply = context.client.run_operation("delete_state", **fields)
    else:
        reply = context.call_with_optional_retry("put_state", **fields, data=create_state())
        if reply.code == "OK" and context.should_misbehave(0.02):
            conflicting_fields: Json = reply.request | {"data": create_state()}
            context.client.run_operation("put_state", **conflicting_fields)
    return int(reply.response.get("version", version))


def hold_task_key(context: Context) -> None:
    """Competes with tasks for their keys."""
    key = random.choice(context.task_keys)
    grant = context.client.run_operation(
        "acquire", key=key, ttl_ms=1000, wait_ms=500, owner=uuid.uuid4().hex
    )
    if grant.code == "OK":
        time.sleep(random.uniform(0, 0.5))
        context.client.run_operation("release", key=key, token=grant.response["token"])


def read_key(context: Context) -> None:
    key = random.choice(random.choice([context.lease_keys, context.task_keys]))
    context.client.call_once("get_state", key=key)
    lease = context.client.call_once("get_lease", key=key).response
    if lease.get("held") and context.should_misbehave(0.02):
        context.client.run_operation("revoke", key=key, token=lease["token"])


def queue_waiters(context: Context) -> None:
    """Adds waiters to a held key, each after `get_lease` has counted the previous one.

    The last has waited before under its `waiter_id`, so its position is the first.
    """
    client, key, waiter_count = context.client, context.prefix + "fifo", 5

    def acquire_key(overrides: Json) -> int:
        fields: Json = {"key": key, "ttl_ms": 60_000, "wait_ms": 60_000} | overrides
        reply = client.run_operation("acquire", is_unreliable=False, **fields)
        return int(reply.response.get("token", 0))

    def release_key(token: int) -> None:
        if token:
            client.run_operation("release", key=key, token=token)

    first_token = acquire_key({})
    returning_waiter: Json = {"waiter_id": "returning"}
    release_key(acquire_key(returning_waiter | {"wait_ms": 1000}))
    with ThreadPoolExecutor(waiter_count) as executor:
        for index in range(waiter_count):
            overrides = returning_waiter if index == waiter_count - 1 else {}
            waiter = executor.submit(lambda fields: release_key(acquire_key(fields)), overrides)
            while not waiter.done():
                if (
                    client.run_operation("get_lease", key=key).response.get("waiter_count", 0)
                    > index
                ):
                    break
        release_key(first_token)
