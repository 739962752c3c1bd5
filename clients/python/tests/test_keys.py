"""Key listings, history, expiry and waits for a state, against real servers."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import wait_until

import wayline
import wayline.aio
from wayline import _client
from wayline._caller import Request


@pytest.fixture
def prefix(request):
    return f"{request.node.name}/"


def write_state(client, key, data):
    with client.lease(key) as lease:
        return lease.write_state_and_release(data)


def test_listing_follows_page_tokens_and_filters_holders(client, prefix, monkeypatch):
    monkeypatch.setattr(_client, "MAX_KEY_PAGE_SIZE", 2)
    keys = [prefix + name for name in ["a b+c&d", "b", "ключ", "\uffee", "🔑"]]
    for key in keys:
        write_state(client, key, b"abc")
    assert client.read_state(prefix + "only read") is None

    with client.lease(keys[3]) as lease:
        assert [(info.key, info.size) for info in client.list_keys(prefix)] == [
            (key, 3) for key in keys
        ]
        held = [(info.key, info.token) for info in client.list_keys(prefix, held=True)]
        assert held == [(keys[3], lease.token)]
        assert len(list(client.list_keys(prefix, held=False))) == 4


def test_asyncio_listing_yields_every_page(client, prefix, monkeypatch):
    monkeypatch.setattr(_client, "MAX_KEY_PAGE_SIZE", 1)
    for name in "ab":
        write_state(client, prefix + name, b"")

    async def list_keys():
        addresses = [endpoint.address for endpoint in client._caller._endpoints]
        async with wayline.aio.Client(addresses) as async_client:
            return [info.key async for info in async_client.list_keys(prefix)]

    assert asyncio.run(list_keys()) == [prefix + "a", prefix + "b"]


def test_policy_keeps_earlier_versions(client, prefix, tmp_path):
    key = prefix + "key"
    client.put_key_policy(prefix, history_count=2)
    assert client.list_key_policies()[prefix] == wayline.KeyPolicy(2, None)
    values = [b"dropped", bytes(100_000), b"small", b"newest"]
    versions = [write_state(client, key, value) for value in values]

    assert [info.version for info in client.list_state_versions(key)] == versions[:0:-1]
    assert client.read_state(key, version=versions[0]) is None
    assert client.read_state(key, version=versions[2]).data == b"small"
    client.download_state(key, tmp_path / "value", version=versions[1])
    assert (tmp_path / "value").read_bytes() == values[1]

    client.delete_key_policy(prefix)
    wait_until(lambda: len(client.list_state_versions(key)) == 1)
    with pytest.raises(wayline.NotFoundError):
        client.delete_key_policy(prefix)


def test_idle_key_expires_and_its_versions_continue(client, prefix):
    key = prefix + "key"
    version = write_state(client, key, b"old")
    client.put_key_policy(prefix, retention=1)
    assert client.wait_for_state(key, after_version=version, wait=60) is None
    wait_until(lambda: not list(client.list_keys(prefix)))
    client.delete_key_policy(prefix)
    assert write_state(client, key, b"new") > version


def test_wait_returns_the_next_state_or_times_out(client, prefix):
    key = prefix + "key"
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(client.wait_for_state, key, wait=60)
        version = write_state(client, key, b"first")
        assert waiting.result().data == b"first"
    with pytest.raises(wayline.NotModifiedError):
        client.wait_for_state(key, after_version=version, wait=0.1)
    assert client.read_state(key).version == version


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"retention_ms": 60_000}, "prefix is required"),
        ({"prefix": "k", "retention_ms": 30}, "retention_ms is 30"),
        ({"prefix": "k", "retention_ms": 2**64 - 1}, "retention_ms is 1844"),
        ({"prefix": "k", "history_count": 101}, "history_count is 101"),
    ],
)
def test_policy_needs_a_prefix_and_values_in_range(client, fields, expected_message):
    with pytest.raises(wayline.InvalidRequestError, match=expected_message):
        client._caller.call_json(Request("PUT", "/v1/key-policies", fields))
