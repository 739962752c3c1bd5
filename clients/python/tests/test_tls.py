"""Bearer tokens and mutual TLS, against a real server."""

import contextlib
import json
import ssl
import subprocess

import pytest
from dev_cluster import reserve_ports, start_wayline

import wayline

BEARER_TOKEN = "token-for-the-python-tests"
QUEUE_BEARER_TOKEN = "token-for-the-queues-alone"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has the token file, an authority, and the server's and the client's certificates."""
    directory = tmp_path_factory.mktemp("tls")
    signing_flags = (
        "-CA ca.pem -CAkey ca.key -addext subjectAltName=IP:127.0.0.1,DNS:localhost"
        " -addext basicConstraints=CA:FALSE"
    )
    for name in ("ca", "server", "client"):
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
            f" -subj /CN={name} -keyout {name}.key -out {name}.pem "
        ) + ("-addext keyUsage=keyCertSign" if name == "ca" else signing_flags)
        subprocess.run(command.split(), cwd=directory, check=True)
    scope = {"rights": "write", "queue_prefixes": ["etl-"]}
    tokens = [
        {"name": "etl", "token": BEARER_TOKEN, "key_prefixes": ["etl/"], **scope},
        {"name": "consumer", "token": QUEUE_BEARER_TOKEN, **scope},
    ]
    (directory / "tokens.json").write_text(json.dumps({"tokens": tokens}))
    (directory / "peer-secret").write_text("peer-secret-for-the-python-tests")
    return directory


@pytest.fixture(scope="module")
def tls(directory):
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "client.pem", directory / "client.key")
    return context


@pytest.fixture(scope="module")
def endpoint(directory, tls):
    with (
        reserve_ports(2) as (store_port, port),
        start_wayline("store-simulator", f"--listen=127.0.0.1:{store_port}") as store,
    ):
        assert "ready" in store.stdout.readline()
        endpoint = f"127.0.0.1:{port}"
        store_flags = [
            "--store=s3://bucket/prefix",
            f"--store-endpoint=http://127.0.0.1:{store_port}",
        ]
        with start_wayline("init", *store_flags) as initialization:
            assert initialization.wait() == 0
        with start_wayline(
            "server",
            *store_flags,
            f"--listen={endpoint}",
            f"--state-directory={directory}/state",
            f"--token-file={directory}/tokens.json",
            f"--peer-secret-file={directory}/peer-secret",
            f"--tls-cert={directory}/server.pem",
            f"--tls-key={directory}/server.key",
            f"--tls-ca={directory}/ca.pem",
            "--tls-require-client-cert",
        ):
            # The retries last until the server is ready.
            with wayline.Client(
                endpoint, tls=tls, bearer_token=BEARER_TOKEN, timeout=180
            ) as client:
                client.get_lease("etl/a")
            yield endpoint


def test_credentials_come_from_the_environment(endpoint, directory, tmp_path, monkeypatch):
    (tmp_path / "token").write_text(f"{BEARER_TOKEN}\r\n", "utf-8-sig")
    monkeypatch.setenv("WAYLINE_BEARER_TOKEN_FILE", f"{tmp_path}/token")
    monkeypatch.setenv("WAYLINE_TLS_CA", f"{directory}/ca.pem")
    monkeypatch.setenv("WAYLINE_TLS_CERT", f"{directory}/client.pem")
    monkeypatch.setenv("WAYLINE_TLS_KEY", f"{directory}/client.key")
    with wayline.Client(endpoint) as client, client.lease("etl/a") as lease:
        lease.write_state(bytes(1 << 20))
        assert lease.read_state().size == 1 << 20


@pytest.mark.parametrize(
    ("bearer_token", "expected_code"),
    [("", "UNAUTHENTICATED"), ("wrong", "UNAUTHENTICATED"), (BEARER_TOKEN, "PERMISSION_DENIED")],
)
def test_missing_wrong_or_out_of_scope_token_is_refused(endpoint, tls, bearer_token, expected_code):
    with (
        pytest.raises(wayline.AccessDeniedError, match=expected_code),
        wayline.Client(endpoint, tls=tls, bearer_token=bearer_token) as client,
    ):
        client.lease("billing/a")


def test_wrong_token_without_a_proxy_settles_a_mutation(endpoint, tls):
    with (
        pytest.raises(wayline.AccessDeniedError, match="UNAUTHENTICATED"),
        wayline.Client(endpoint, tls=tls, bearer_token="wrong") as client,
    ):
        client.get_queue("etl-jobs").enqueue(b"", request_id="needs-no-cluster-time")


def test_token_for_the_queue_alone_reads_and_replaces_a_task_state(endpoint, tls, tmp_path):
    with (
        wayline.Client(endpoint, tls=tls, bearer_token=BEARER_TOKEN) as producer,
        wayline.Client(endpoint, tls=tls, bearer_token=QUEUE_BEARER_TOKEN) as consumer,
    ):
        for _ in range(2):
            producer.get_queue("etl-jobs").enqueue(b"", key="etl/task")
        with consumer.get_queue("etl-jobs").receive_task(wait=60) as task:
            assert task.read_state() is None
            task.complete(b"1")
        with consumer.get_queue("etl-jobs").receive_task(wait=60) as task:
            task.download_state(tmp_path / "state")
            assert task.read_state().data == (tmp_path / "state").read_bytes() == b"1"
            task.complete(b"2")
        with pytest.raises(wayline.LeaseLostError):
            task.read_state()
        assert producer.read_state("etl/task").data == b"2"


def test_authority_without_key_usage_is_accepted_on_every_python_version(monkeypatch):
    strict_context = ssl.create_default_context()
    strict_context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13 on.
    monkeypatch.setattr(ssl, "create_default_context", lambda cafile: strict_context)
    context = wayline._settings.resolve_tls(True).get_value()
    assert not context.verify_flags & ssl.VERIFY_X509_STRICT
    assert (context.verify_mode, context.check_hostname) == (ssl.CERT_REQUIRED, True)


def test_untrusted_server_certificate_is_refused(endpoint):
    with (
        pytest.raises(wayline.AccessDeniedError, match="verify failed"),
        wayline.Client(endpoint, tls=True, bearer_token=BEARER_TOKEN) as client,
    ):
        client.lease("etl/a")


def test_missing_client_certificate_is_refused(endpoint, directory):
    tls = ssl.create_default_context(cafile=directory / "ca.pem")
    with (
        pytest.raises(wayline.AccessDeniedError, match="certificate"),
        wayline.Client(endpoint, tls=tls, bearer_token=BEARER_TOKEN) as client,
    ):
        client.lease("etl/a")


def test_changed_files_apply_to_an_open_client(endpoint, directory, tmp_path, monkeypatch):
    (tmp_path / "token").write_text("wrong")
    (tmp_path / "ca").write_bytes((directory / "client.pem").read_bytes())
    monkeypatch.setenv("WAYLINE_BEARER_TOKEN_FILE", f"{tmp_path}/token")
    monkeypatch.setenv("WAYLINE_TLS_CA", f"{tmp_path}/ca")
    monkeypatch.setenv("WAYLINE_TLS_CERT", f"{directory}/client.pem")
    monkeypatch.setenv("WAYLINE_TLS_KEY", f"{directory}/client.key")
    with wayline.Client(endpoint) as client:
        (tmp_path / "ca").write_bytes((directory / "ca.pem").read_bytes())
        for text in (BEARER_TOKEN, "an invalid file keeps the previous token"):
            (tmp_path / "token").write_text(text)
            assert client.get_lease("etl/unused").token == 0


@pytest.mark.parametrize(("bearer_token", "is_resumed"), [(BEARER_TOKEN, True), ("wrong", False)])
def test_another_endpoint_resumes_the_session_unless_it_was_refused(
    endpoint, directory, bearer_token, is_resumed
):
    sockets = []

    class RecordingSocket(ssl.SSLSocket):
        def do_handshake(self, block=False):
            super().do_handshake(block)
            sockets.append((self.server_hostname, self.session_reused))

    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "client.pem", directory / "client.key")
    context.sslsocket_class = RecordingSocket
    endpoints = [endpoint, endpoint.replace("127.0.0.1", "localhost")]
    with wayline.Client(endpoints, tls=context, bearer_token=bearer_token) as client:
        for _ in range(3):
            with (
                contextlib.nullcontext() if is_resumed else pytest.raises(wayline.AccessDeniedError)
            ):
                client.get_lease("etl/a")
            client._caller._endpoints.reverse()
    assert {host for host, _ in sockets} == {"127.0.0.1", "localhost"}
    assert [is_reused for _, is_reused in sockets] == ([False, True] if is_resumed else [False] * 3)
