import math
from unittest import mock

import pytest

import wayline


def test_endpoints_come_from_the_environment(fake, monkeypatch):
    monkeypatch.setenv("WAYLINE_ENDPOINTS", " , ".join(fake.endpoints) + ",\r\n")
    fake.set_replies("leases", {"held": True, "token": "18446744073709551615"})
    with wayline.Client() as client:
        assert client.get_lease("key").token == 2**64 - 1


@pytest.mark.parametrize("endpoints", ["", [], "127.0.0.1", "http://127.0.0.1:1", "127.0.0.1:1/v1"])
def test_malformed_endpoints_are_refused(endpoints):
    with pytest.raises(ValueError, match="host:port"):
        wayline.Client(endpoints)


def test_malformed_bearer_token_is_refused_without_being_shown(fake):
    with pytest.raises(ValueError, match="bearer_token") as failure:
        wayline.Client(fake.endpoints, bearer_token="secret\nsecond line")
    assert "secret" not in str(failure.value)


@pytest.mark.parametrize("ttl", [0, -1, math.nan, math.inf])
def test_invalid_ttl_is_refused(fake_client, ttl):
    with pytest.raises(ValueError, match="ttl"):
        fake_client.lease("key", ttl=ttl)


def test_oversized_request_is_refused_without_being_sent(fake, fake_client):
    with pytest.raises(wayline.InvalidRequestError, match="TOO_LARGE"):
        fake_client.get_queue("jobs").enqueue(bytes(25 << 20))
    assert not fake.requests["enqueue"]


def test_coroutine_handler_is_refused(fake_client):
    async def handle_task(task):
        pass

    with pytest.raises(TypeError, match="coroutine"):
        fake_client.get_queue("jobs").run_worker(handle_task)


def test_closed_client_refuses_calls(fake_client):
    fake_client.close()
    with pytest.raises(ValueError, match="closed"):
        fake_client.get_lease("key")


def test_token_file_that_becomes_empty_keeps_the_previous_token(tmp_path, monkeypatch):
    path = tmp_path / "token"
    path.write_text("first")
    monkeypatch.setenv("WAYLINE_BEARER_TOKEN_FILE", str(path))
    bearer_token = wayline._settings.resolve_bearer_token(None)
    for text, expected in [("", "first"), ("second", "second")]:
        path.write_text(text)
        assert bearer_token.get_value() == expected


def test_failed_reload_is_retried_and_logged_once(tmp_path, caplog):
    path = tmp_path / "token"
    path.write_text("first")
    error = OSError("too many open files")
    load_value = mock.Mock(side_effect=["first", error, error, "second"])
    credential = wayline._settings.ReloadingValue(load_value, str(path))
    path.write_text("second")
    assert [credential.get_value() for _ in range(4)] == ["first", "first", "second", "second"]
    assert len(caplog.records) == 1


@pytest.mark.parametrize(
    ("name", "call"),
    [
        ("owner", lambda queue: wayline.Client(owner="")),
        ("request_id", lambda queue: queue.enqueue(b"", request_id="")),
        ("priority", lambda queue: queue.enqueue(b"", priority="")),
        ("state", lambda queue: queue.list_messages("")),
        ("visibility", lambda queue: queue.extend([], visibility=0)),
        ("kill_delay", lambda queue: queue.run_worker(print, kill_delay=0)),
    ],
)
def test_value_that_would_select_the_default_is_refused(fake_client, name, call):
    with pytest.raises(ValueError, match=name):
        call(fake_client.get_queue("jobs"))


@pytest.mark.parametrize(
    ("variable", "content", "cause"),
    [
        ("BEARER_TOKEN_FILE", "token".encode("utf-16"), "UTF-8"),
        ("BEARER_TOKEN_FILE", b"two words", "without spaces"),
        ("BEARER_TOKEN_FILE", b"", "empty"),
        ("TLS_CA", "text".encode("utf-16"), "UTF-8"),
        ("TLS_CA", b"text", "PEM certificate"),
        ("TLS_CA", None, "No such file"),
        ("TLS_CERT TLS_KEY", b"text", "PEM certificate and its key"),
        ("TLS_CERT TLS_KEY", None, "No such file"),
    ],
)
def test_credential_error_names_its_file_and_cause(tmp_path, monkeypatch, variable, content, cause):
    path = tmp_path / "credential"
    if content is not None:
        path.write_bytes(content)
    for name in variable.split():
        monkeypatch.setenv(f"WAYLINE_{name}", str(path))
    with pytest.raises((OSError, ValueError), match=cause) as failure:
        wayline.Client()
    assert str(path) in str(failure.value)


def test_infinite_timeout_allows_an_enqueue(fake):
    fake.set_replies("enqueue", {"message_ids": ["m1"]})
    with wayline.Client(fake.endpoints, timeout=float("inf")) as client:
        assert client.get_queue("jobs").enqueue(b"") == "m1"
