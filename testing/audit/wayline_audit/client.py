"""An HTTP client that records every attempt."""

import base64
import hashlib
import http.client
import itertools
import json
import random
import ssl
import threading
import time
import uuid
from dataclasses import dataclass, fields, replace
from pathlib import Path
from typing import TextIO
from urllib.parse import quote, urlencode

from .history import Attempt, Json

ROUTES = {
    **{name: ("POST", f"leases/{name}") for name in ("acquire", "renew", "release", "revoke")},
    **{
        name: ("POST", "queues/{}/" + name)
        for name in ("enqueue", "dequeue", "ack", "nack", "extend", "complete", "redrive", "purge")
    },
    "delete_messages": ("POST", "queues/{}/delete-messages"),
    "list_messages": ("GET", "queues/{}/messages"),
    # These tasks have no sender in the history, so the checks of messages must not see them.
    "list_scheduled_tasks": ("GET", "queues/{}/messages"),
    "put_schedule": ("PUT", "schedules"),
    "delete_schedule": ("DELETE", "schedules"),
    "put_limit": ("PUT", "limits"),
    "pause_queue": ("POST", "queues/{}/pause"),
    "resume_queue": ("POST", "queues/{}/resume"),
    "create_group": ("PUT", "groups/{}"),
    "get_group": ("GET", "groups/{}"),
    "close_group": ("POST", "groups/{}/close"),
    "cancel_group": ("POST", "groups/{}/cancel"),
    "list_keys": ("GET", "keys"),
    "list_state_versions": ("GET", "state/versions"),
    "put_key_policy": ("PUT", "key-policies"),
    "get_time": ("GET", "time"),
    "get_lease": ("GET", "leases"),
    "put_state": ("PUT", "state"),
    "get_state": ("GET", "state"),
    "delete_state": ("DELETE", "state"),
    "configure_queue": ("PUT", "queues/{}"),
    "delete_queue": ("DELETE", "queues/{}"),
    "get_queue": ("GET", "queues/{}"),
}
ATTEMPT_TIMEOUT_SECONDS = 2.0
# Longer than the server's own timeout, so that its verdicts after 10 s are recorded too.
LONG_ATTEMPT_TIMEOUT_SECONDS = 12.0
CALL_TIMEOUT_SECONDS = 120.0
MAX_REPLAY_DELAY_SECONDS = 280.0


@dataclass(frozen=True)
class Request:
    call_id: int
    operation: str
    fields: Json


@dataclass(frozen=True)
class Credentials:
    tls_ca: Path | None
    bearer_token: str | None

    def create_connection(self, endpoint: str, timeout: float) -> http.client.HTTPConnection:
        if self.tls_ca is None:
            return http.client.HTTPConnection(endpoint, timeout=timeout)
        context = ssl.create_default_context(cafile=self.tls_ca)
        return http.client.HTTPSConnection(endpoint, timeout=timeout, context=context)

    def get_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.bearer_token}"} if self.bearer_token else {}


def summarize_bytes(value: bytes) -> Json:
    label = value[:80].partition(b"\n")[0].decode(errors="replace")
    return {"label": label, "size": len(value), "sha256": hashlib.sha256(value).hexdigest()}


def encode_request(request: Request) -> tuple[str, str, bytes | None]:
    method, path = ROUTES[request.operation]
    parameters = dict(request.fields)
    name = parameters.pop("group" if path.startswith("groups") else "queue") if "{}" in path else ""
    url = "/v1/" + path.format(quote(name, safe=""))
    if method in ("GET", "DELETE") or path == "state":
        data = parameters.pop("data", None)
        query = {name: "true" if value is True else value for name, value in parameters.items()}
        return method, f"{url}?{urlencode(query)}", data
    body = json.dumps(parameters, default=lambda value: base64.b64encode(value).decode())
    return method, url, body.encode()


def decode_fields(message: Json) -> Json:
    for name, value in message.items():
        if name in ("body", "data"):
            message[name] = base64.b64decode(value)
        elif name in ("token", "version", "size") or name.endswith("_count"):
            message[name] = int(value)
    return message


def decode_response(operation: str, response: http.client.HTTPResponse) -> tuple[str, Json]:
    body = response.read()
    if response.status == 304:
        return "NOT_MODIFIED", {"outcome": "not_applied"}
    try:
        if operation == "get_state" and response.status == 200:
            version, sha256 = (
                response.headers[f"Wayline-{name}"] for name in ("Version", "Sha256")
            )
            return "OK", {
                "version": int(version),
                "sha256": sha256,
                "size": len(body),
                "data": body,
            }
        message = json.loads(body, object_hook=decode_fields)
        return "OK" if response.status == 200 else message["code"], message
    except (ValueError, KeyError, TypeError):
        return "MALFORMED_REPLY", {"text": body[:500].decode(errors="replace")}


class Client:
    """Thread-safe. Each attempt goes to a random endpoint."""

    def __init__(
        self, endpoints: list[str], history_file: TextIO, credentials: Credentials
    ) -> None:
        self._credentials = credentials
        self.endpoints = endpoints
        self._history_file = history_file
        self._call_ids = itertools.count()
        self._lock = threading.Lock()
        self._connections: dict[tuple[int, str], http.client.HTTPConnection] = {}
        self._replays: list[tuple[float, Request]] = []

    def run_operation(
        self,
        operation: str,
        *,
        is_unreliable: bool = True,
        first_attempt: bool = False,
        **fields: object,
    ) -> Attempt:
        """Retries under one request ID until the outcome is settled.

        With `is_unreliable`, some first attempts are disconnected early, and some settled
        mutations are scheduled for `send_due_replay`. Retries omit `first_attempt`.
        """
        request = self.create_request(operation, **fields)
        start = time.monotonic()
        endpoints = itertools.cycle(random.sample(self.endpoints, len(self.endpoints)))
        timeout = random.uniform(0.001, 0.05) if is_unreliable and random.random() < 0.1 else None
        attempt = self.send_attempt(request, next(endpoints), timeout, first_attempt)
        while not attempt.is_settled and time.monotonic() < start + CALL_TIMEOUT_SECONDS:
            # The server has refused the time in a generated ID, which a retry must keep.
            if "cluster_time_ms" in attempt.response:
                break
            time.sleep(attempt.response.get("retry_after_ms", 0) / 1000 + random.uniform(0, 0.1))
            attempt = self.send_attempt(request, next(endpoints))
        is_replayable = "request_id" in request.fields
        if is_unreliable and is_replayable and attempt.is_settled and random.random() < 0.1:
            with self._lock:
                delay = MAX_REPLAY_DELAY_SECONDS * random.random() ** 8
                self._replays.append((start + delay, request))
        return attempt

    def call_once(
        self, operation: str, *, first_attempt: bool = False, **fields: object
    ) -> Attempt:
        """Does not retry, so that the checker can test the outcomes `not_applied` and `unknown`."""
        request = self.create_request(operation, **fields)
        return self.send_attempt(request, random.choice(self.endpoints), None, first_attempt)

    def send_due_replay(self) -> None:
        """Sends the replay that is due first, if any is."""
        with self._lock:
            self._replays.sort(key=lambda replay: -replay[0])
            if not self._replays or self._replays[-1][0] > time.monotonic():
                return
            due_time, request = self._replays.pop()
        # A later replay could arrive outside the deduplication window.
        if time.monotonic() < due_time + 5:
            self.send_attempt(request, random.choice(self.endpoints), ATTEMPT_TIMEOUT_SECONDS)

    def generate_request_id(self) -> str | None:
        """Returns an ID with the cluster time, or None if a random server does not report it."""
        _, code, response = self._exchange_messages(
            self.create_request("get_time"), random.choice(self.endpoints), ATTEMPT_TIMEOUT_SECONDS
        )
        return f"wl1-{int(response['time_ms']):016x}-{uuid.uuid4().hex}" if code == "OK" else None

    def create_request(self, operation: str, **fields: object) -> Request:
        if ROUTES[operation][0] != "GET":
            fields.setdefault("request_id", uuid.uuid4().hex)
        return Request(next(self._call_ids), operation, fields)

    def send_attempt(
        self,
        request: Request,
        endpoint: str,
        timeout: float | None = None,
        first_attempt: bool = False,
    ) -> Attempt:
        """Records one attempt. The returned copy has the bytes instead of their summaries."""
        if timeout is None:
            is_long = random.random() < 0.15
            timeout = LONG_ATTEMPT_TIMEOUT_SECONDS if is_long else ATTEMPT_TIMEOUT_SECONDS
            timeout += request.fields.get("wait_ms", 0) / 1000
        marked_request = replace(request, fields=request.fields | {"first_attempt": True})
        start = time.monotonic()
        reply = self._exchange_messages(
            marked_request if first_attempt else request, endpoint, timeout
        )
        end = time.monotonic()
        attempt = Attempt(
            request.call_id, request.operation, endpoint, start, end, request.fields, *reply
        )
        record = {field.name: getattr(attempt, field.name) for field in fields(attempt)}
        line = json.dumps(record, default=summarize_bytes, separators=(",", ":"))
        with self._lock:
            print(line, file=self._history_file)
        return attempt

    def _exchange_messages(
        self, request: Request, endpoint: str, timeout: float
    ) -> tuple[int, str, Json]:
        connection_key = (threading.get_ident(), endpoint)
        connection = self._connections.pop(connection_key, None)
        if connection is None or connection.sock is None:
            connection = self._credentials.create_connection(endpoint, ATTEMPT_TIMEOUT_SECONDS)
            try:
                connection.connect()
            except OSError as error:
                return 0, "NOT_CONNECTED", {"message": repr(error)}
        try:
            connection.sock.settimeout(timeout)
            connection.request(*encode_request(request), self._credentials.get_headers())
            response = connection.getresponse()
            code, message = decode_response(request.operation, response)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, "NO_REPLY", {"message": repr(error)}
        self._connections[connection_key] = connection
        return response.status, code, message
