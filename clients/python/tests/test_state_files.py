import hashlib
import os
from dataclasses import replace

import pytest
from fake_cluster import DISCONNECT, Reply, create_failure

import wayline

DATA = bytes(range(256)) * 4000
SHA256 = hashlib.sha256(DATA).hexdigest()
HEADERS = {"Wayline-Version": 3, "Wayline-Sha256": SHA256, "Content-Length": len(DATA)}
TRUNCATED = Reply(DATA[:-1], headers=HEADERS, closes_connection=True)


@pytest.fixture
def path(tmp_path):
    path = tmp_path / "checkpoint"
    path.write_bytes(b"old")
    path.chmod(0o600)
    return path


@pytest.fixture
def lease(fake, fake_client):
    fake.set_replies("acquire", {"token": "7", "valid_for_ms": 900_000})
    with fake_client.lease("key", ttl=900) as lease:
        yield lease


def test_truncated_download_restarts_and_keeps_the_mode_and_symlink(fake, fake_client, path):
    link = path.with_name("link")
    link.symlink_to(path)
    fake.set_replies("state", TRUNCATED, Reply(DATA, headers=HEADERS))
    assert fake_client.download_state("key", link) == wayline.StateInfo(3, len(DATA), SHA256)
    assert path.read_bytes() == DATA
    assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize(
    ("replies", "expected_type"),
    [
        ([Reply(DATA[:-1] + b"x", headers=HEADERS)], wayline.DataCorruptedError),
        ([TRUNCATED, create_failure("DATA_CORRUPTED")], wayline.DataCorruptedError),
        ([Reply(b"a proxy's page", status=400)], wayline.InvalidRequestError),
    ],
)
def test_failed_download_leaves_only_the_old_file(fake, fake_client, path, replies, expected_type):
    fake.set_replies("state", *replies)
    with pytest.raises(expected_type):
        fake_client.download_state("key", path)
    assert path.read_bytes() == b"old"
    assert list(path.parent.iterdir()) == [path]


def test_404_of_a_proxy_is_retried_and_not_taken_for_a_missing_state(fake, fake_client):
    fake.set_replies("state", Reply(b"a proxy's page", status=404), Reply(DATA, headers=HEADERS))
    assert fake_client.read_state("key").data == DATA


def test_missing_state_leaves_the_old_file(fake, fake_client, path):
    fake.set_replies("state", create_failure("NOT_FOUND"))
    assert fake_client.download_state("key", path) is None
    assert path.read_bytes() == b"old"


def test_download_does_not_replace_a_special_file(fake, fake_client, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    fake.set_replies("state", Reply(DATA, headers=HEADERS))
    with pytest.raises(ValueError, match="not a regular file"):
        fake_client.download_state("key", tmp_path / "pipe")


def test_retried_upload_sends_the_whole_file_again(fake, lease, path):
    path.write_bytes(DATA)
    fake.set_replies("state", DISCONNECT, {"version": "4"})
    assert lease.write_state(path) == 4
    assert [request.body for request in fake.requests["state"]] == [DATA, DATA]
    assert fake.get_values("state", "sha256") == [SHA256, SHA256]


def test_refusal_that_interrupts_an_upload_is_reported(fake, lease):
    fake.max_read_bytes = 1000
    fake.set_replies("state", replace(create_failure("PERMISSION_DENIED"), closes_connection=True))
    with pytest.raises(wayline.AccessDeniedError):
        lease.write_state(bytes(50 << 20))


def test_file_error_after_an_unknown_attempt_stays_unknown(fake, lease, path):
    def truncate_and_disconnect():
        path.write_bytes(b"")
        return DISCONNECT

    fake.set_replies("state", truncate_and_disconnect)
    with pytest.raises(wayline.OutcomeUnknownError, match="truncated"):
        lease.write_state(path)


def test_invalid_source_is_refused_without_a_request(fake, lease, path):
    with pytest.raises(TypeError, match="not str"):
        lease.write_state("text or path")
    with pytest.raises(FileNotFoundError):
        lease.write_state(path.with_name("missing"))
    os.truncate(path, (1 << 30) + 1)
    with pytest.raises(wayline.InvalidRequestError, match="TOO_LARGE"):
        lease.write_state(path)
    assert not fake.requests["state"]


def test_holder_reads_what_another_program_wrote_with_its_token(fake, lease, path):
    fake.set_replies("state", Reply(DATA, headers=HEADERS))
    assert lease.initial_state is None
    assert lease.download_state(path).version == 3
    assert lease.read_state().data == path.read_bytes() == DATA


def test_slow_upload_gets_time_for_the_bytes_in_buffers(fake, lease, monkeypatch):
    read_chunks = wayline._state.Upload.read_chunks

    def read_slowly(upload):
        for chunk in read_chunks(upload):
            yield chunk
            now[0] += 30

    now = [0]
    monkeypatch.setattr(wayline._transport, "read_clock", lambda: now[0])
    monkeypatch.setattr(wayline._state.Upload, "read_chunks", read_slowly)
    monkeypatch.setattr(wayline._state, "MAX_ATTEMPT_TIMEOUT", 0.4)
    fake.set_replies("state", Reply({"version": "1"}, delay=0.6))
    lease.write_state(DATA)
    assert len(fake.requests["state"]) == 1
