"""Workers that use key listings, history and expiry. Each function is one iteration."""

import random
import time
import uuid

from ..history import Json
from .context import Context, create_state

HISTORY_COUNT = 3
RETENTION_MS = 1000


def put_policies(context: Context) -> None:
    for name, retention_ms in (("lease-", 0), ("expiring-", RETENTION_MS), ("expiring-0", 0)):
        context.client.run_operation(
            "put_key_policy",
            prefix=context.prefix + name,
            history_count=HISTORY_COUNT,
            retention_ms=retention_ms,
        )


def create_key(context: Context) -> None:
    """Acquires one new key and only reads another, and then lists their prefix."""
    client, prefix = context.client, f"{context.prefix}new-{random.randrange(16):x}"
    client.run_operation("acquire", key=prefix + uuid.uuid4().hex, ttl_ms=100)
    operation = random.choice(["get_state", "get_lease", "list_state_versions"])
    client.call_once(operation, key=prefix + uuid.uuid4().hex)
    if random.random() < 0.1:
        context.read_pages("list_keys", prefix=context.prefix, page_size=200)
    else:
        context.read_pages("list_keys", prefix=prefix, page_size=10)
    time.sleep(0.2)


def read_versions(context: Context) -> None:
    client, key = context.client, random.choice(context.lease_keys)
    if versions := client.call_once("list_state_versions", key=key).response.get("versions"):
        client.call_once("get_state", key=key, version=random.choice(versions)["version"])
        after_version = random.choice(versions[:2])["version"]
        wait_ms = random.choice([0, 500])
        client.call_once("get_state", key=key, after_version=after_version, wait_ms=wait_ms)


def use_expiring_key(context: Context) -> None:
    """Writes a key, sometimes holds it for longer than its retention, and lets it become idle."""
    client, key = context.client, random.choice(context.expiring_keys)
    grant = client.run_operation("acquire", key=key, ttl_ms=6 * RETENTION_MS)
    if grant.code == "OK":
        lease: Json = {"key": key, "token": grant.response["token"]}
        client.run_operation("put_state", **lease, data=create_state())
        if context.should_misbehave(0.2):
            time.sleep(5 * RETENTION_MS / 1000)
        client.call_once("get_state", key=key)
        client.run_operation("release", **lease)
    time.sleep(random.uniform(0, 2 * RETENTION_MS / 1000))
    client.call_once("get_state", key=key)
