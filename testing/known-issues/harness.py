"""Real processes and an HTTP client for the cases. `run.py` supplies the ports."""

import base64
import contextlib
import functools
import http.client
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable, Iterable, Sequence
from email.message import Message
from pathlib import Path
from types import TracebackType
from typing import Any

from run import BROKEN_PROMISE_STATUS

BASE_PORT = int(os.environ["FIRST_PORT"])
SERVER_COUNT = 3
STORE_PORT, PROXY_PORT = BASE_PORT + 3, BASE_PORT + 4
STORE_URL = "s3://wayline/local"
ENVIRONMENT = {
    **{
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("AWS_", "WAYLINE_"))
    },
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test",
}
RETRYABLE_STATUSES, RETRY_SECONDS = (0, 429, 503, 504), 30
Reply = tuple[int, Message, bytes]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
write_sequences = itertools.count(1)


def require(condition: object, message: str) -> None:
    """Checks a step that leads to the bug. Its failure is not the expected one."""
    if not condition:
        sys.exit(message)


def check_promise(condition: object, message: str) -> None:
    """Checks the promise that the bug breaks."""
    if not condition:
        print(message)
        sys.exit(BROKEN_PROMISE_STATUS)


def wait_until(predicate: Callable[[], object], timeout: float) -> bool:
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


def get_endpoints(servers: Iterable[int] = range(SERVER_COUNT)) -> str:
    return ",".join(f"127.0.0.1:{BASE_PORT + server}" for server in servers)


def send(server: int, method: str, path: str, body: bytes | None = None) -> Reply:
    """Sends one attempt. Status 0 is a transport failure."""
    url = f"http://127.0.0.1:{BASE_PORT + server % SERVER_COUNT}{path}"
    try:
        with opener.open(urllib.request.Request(url, body, method=method), timeout=40) as response:
            return response.status, response.headers, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.headers, error.read()
    except (OSError, http.client.HTTPException):
        return 0, Message(), b"{}"


def send_until_settled(server: int, method: str, path: str, body: bytes | None = None) -> Reply:
    """Retries on the next server, for up to RETRY_SECONDS after the first failure."""
    reply = send(server, method, path, body)
    deadline = time.monotonic() + RETRY_SECONDS
    while reply[0] in RETRYABLE_STATUSES and time.monotonic() < deadline:
        time.sleep(0.3)
        server += 1
        reply = send(server, method, path, body)
    return reply


def send_json(server: int, method: str, path: str, **fields: Any) -> tuple[int, Any]:
    """`fields` are the query of a GET or DELETE, or else the body."""
    if method != "GET":
        fields.setdefault("request_id", str(uuid.uuid4()))
    if method in ("GET", "DELETE"):
        reply = send_until_settled(server, method, f"{path}?{urllib.parse.urlencode(fields)}")
    else:
        reply = send_until_settled(server, method, path, json.dumps(fields).encode())
    return reply[0], json.loads(reply[2])


def post(server: int, path: str, **fields: Any) -> tuple[int, Any]:
    return send_json(server, "POST", path, **fields)


def call_api(server: int, method: str, path: str, **fields: Any) -> Any:
    """Returns the reply of a call that must succeed."""
    status, reply = send_json(server, method, path, **fields)
    require(status == 200, f"{method} {path} returned {status}: {reply}")
    return reply


def put_state(server: int, key: str, token: int, data: bytes) -> tuple[int, Any]:
    query = {
        "key": key,
        "token": token,
        "request_id": uuid.uuid4(),
        "sequence": next(write_sequences),
    }
    status, _, body = send_until_settled(
        server, "PUT", f"/v1/state?{urllib.parse.urlencode(query)}", data
    )
    return status, json.loads(body)


def enqueue_messages(
    server: int, queue: str, bodies: Iterable[bytes], **message_fields: Any
) -> None:
    messages = [{"body": encode(body), **message_fields} for body in bodies]
    call_api(server, "POST", f"/v1/queues/{queue}/enqueue", messages=messages)


def dequeue_messages(server: int, queue: str, **fields: Any) -> list[Any]:
    """Returns the deliveries of one dequeue, with each `body` decoded."""
    reply = call_api(server, "POST", f"/v1/queues/{queue}/dequeue", **fields)
    return [{**message, "body": base64.b64decode(message["body"])} for message in reply["messages"]]


def is_server_ready(server: int) -> bool:
    return send(server, "GET", "/readyz")[0] == 200


class Deployment:
    """A store simulator, servers and clients as separate processes, which the `with` block kills.

    With `data_directory`, the store is durable, and an earlier deployment's bucket is reused.
    """

    def __init__(
        self,
        *server_flags: str,
        store_port: int = STORE_PORT,
        servers: Sequence[int] = range(SERVER_COUNT),
        layout: str = "objects",
        heap_mib: int = 768,
        data_directory: str | None = None,
    ) -> None:
        self._server_flags, self._initial_servers = server_flags, servers
        self._layout, self._heap_mib = layout, heap_mib
        self._store_flags = ["--data-dir", data_directory] if data_directory else []
        self._cleanup = contextlib.ExitStack()
        self.directory = Path(self._cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.store_endpoint = f"http://127.0.0.1:{store_port}"
        self.server_processes: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Deployment":
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("The case timed out"))
        with self._cleanup:
            command = ["./wayline", "store-simulator", "--listen", f"127.0.0.1:{STORE_PORT}"]
            self.start_process([*command, *self._store_flags], WAYLINE_JAVA_OPTS="-Xmx1g")
            require(
                wait_until(lambda: self.control_store("get_faults"), 120), "The store did not start"
            )
            status, last_line = self.run_command(
                "init",
                "--store",
                STORE_URL,
                "--store-endpoint",
                self.store_endpoint,
                "--layout",
                self._layout,
            )
            require(status == 0, f"`wayline init` exited with {status}: {last_line}")
            self.start_servers(self._initial_servers)
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        self._cleanup.close()

    def start_process(
        self, command: Sequence[str], log_name: str = "other.log", **variables: str
    ) -> "subprocess.Popen[bytes]":
        """Starts `command` in its own process group, with OUTPUT_DIRECTORY set to `directory`."""
        defaults = {
            "WAYLINE_ENDPOINTS": get_endpoints(),
            "WAYLINE_STATE_DIRECTORY": str(self.directory / "server-state"),
            "OUTPUT_DIRECTORY": str(self.directory),
        }
        with (self.directory / log_name).open("ab") as log:
            process = subprocess.Popen(
                command,
                env={**ENVIRONMENT, **defaults, **variables},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._cleanup.callback(self.kill_process, process)
        return process

    def start_python(
        self, source: str, *arguments: str, **variables: str
    ) -> "subprocess.Popen[bytes]":
        """Runs `source` with the checkout's Python client."""
        command = [sys.executable, "-B", "-c", source, *arguments]
        return self.start_process(command, PYTHONPATH="clients/python/src", **variables)

    def run_command(self, *arguments: str, **variables: str) -> tuple[int, str]:
        """Runs `wayline`, and returns its exit status and its last line of output."""
        log_name = f"{uuid.uuid4()}.log"
        status = self.start_process(["./wayline", *arguments], log_name, **variables).wait(180)
        return status, self.read_last_line(log_name)

    @staticmethod
    def kill_process(process: "subprocess.Popen[bytes]") -> None:
        if process.returncode is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def start_server(self, server: int, store_url: str = STORE_URL) -> None:
        """Starts a server without waiting for it."""
        command = ["./wayline", "server", "--listen", get_endpoints([server]), "--store", store_url]
        self.server_processes[server] = self.start_process(
            [*command, "--store-endpoint", self.store_endpoint, *self._server_flags],
            f"server-{server}.log",
            WAYLINE_JAVA_OPTS=f"-Xms128m -Xmx{self._heap_mib}m -XX:ActiveProcessorCount=2",
        )

    def start_servers(
        self, servers: Sequence[int] = range(SERVER_COUNT), store_url: str = STORE_URL
    ) -> None:
        for server in servers:
            self.start_server(server, store_url)
        for server in servers:
            is_ready = wait_until(functools.partial(is_server_ready, server), 120)
            require(
                is_ready,
                f"Server {server} is not ready: {self.read_last_line(f'server-{server}.log')}",
            )

    def stop_servers(self, servers: Sequence[int] = (), stop_signal: int = signal.SIGKILL) -> None:
        """Sends `stop_signal` to `servers` (default: all), and waits until they have exited."""
        processes = [
            self.server_processes.pop(server) for server in servers or list(self.server_processes)
        ]
        for process in processes:
            process.send_signal(stop_signal)
        for process in processes:
            process.wait(90)

    def restart_servers(
        self, servers: Sequence[int] = (), stop_signal: int = signal.SIGKILL
    ) -> None:
        servers = servers or list(self.server_processes)
        self.stop_servers(servers, stop_signal)
        self.start_servers(servers)

    @staticmethod
    def control_store(operation: str, argument: object = None) -> bytes:
        """Returns the reply of a simulator's control operation, or nothing if it is not running."""
        url = f"http://127.0.0.1:{STORE_PORT}/_control/{operation}"
        try:
            with opener.open(url, json.dumps(argument).encode(), timeout=40) as response:
                return bytes(response.read())
        except urllib.error.HTTPError:
            raise
        except OSError:
            return b""

    def read_lines(self, file_name: str) -> list[str]:
        """Returns the lines of a file in `directory`, or none if it does not exist."""
        path = self.directory / file_name
        return path.read_text().splitlines() if path.exists() else []

    def read_last_line(self, file_name: str) -> str:
        return (self.read_lines(file_name) or [""])[-1]
