"""HTTP servers that answer from one shared script and record what they receive."""

import collections
import contextlib
import json
import math
import socket
import socketserver
import threading
import time
import urllib.parse
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler


@dataclass
class Reply:
    body: dict | bytes = field(default_factory=dict)
    status: int = 200
    headers: dict = field(default_factory=dict)
    delay: float = 0
    closes_connection: bool = False


DISCONNECT = Reply(status=0, closes_connection=True)
FREEZE = Reply(status=0, delay=3600, closes_connection=True)


CLUSTER_TIME_MS = 5_000_000


def create_failure(code, retry_after_ms=0, **fields):
    outcome = "unknown" if code == "OUTCOME_UNKNOWN" else "not_applied"
    body = {"code": code, "message": "scripted", "outcome": outcome, **fields}
    headers = {"Connection": "keep-alive, wayline-direct"}
    return Reply({**body, "retry_after_ms": retry_after_ms}, status=409, headers=headers)


@dataclass
class ReceivedRequest:
    port: int
    client_port: int
    received_at: float
    fields: dict
    body: bytes


class FakeCluster:
    """An operation is named by the last segment of its path."""

    def __init__(self, server_count):
        self.requests = collections.defaultdict(list)
        self.closed = threading.Event()
        self.max_read_bytes = math.inf
        self._scripts = {"time": [{"time_ms": str(CLUSTER_TIME_MS)}]}
        self._lock = threading.Lock()
        self._servers = [_Server(("127.0.0.1", 0), _Handler) for _ in range(server_count)]
        self.endpoints = [f"127.0.0.1:{server.server_address[1]}" for server in self._servers]
        for server in self._servers:
            server.cluster = self
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()

    def set_replies(self, operation, *replies):
        """The last reply repeats. Each is a `Reply`, a JSON body, or a function returning one."""
        self._scripts[operation] = list(replies)

    def get_values(self, operation, field_name):
        return [request.fields.get(field_name) for request in self.requests[operation]]

    def take_reply(self, operation, request):
        with self._lock:
            self.requests[operation].append(request)
            script = self._scripts.get(operation, [{}])
            reply = script.pop(0) if len(script) > 1 else script[0]
        reply = reply() if callable(reply) else reply
        return reply if isinstance(reply, Reply) else Reply(reply)

    def close(self):
        self.closed.set()
        for server in self._servers:
            server.shutdown()
            server.server_close()


class _Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_POST(self):
        url = urllib.parse.urlsplit(self.path)
        size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(min(size, self.server.cluster.max_read_bytes))
        is_json = self.headers["Content-Type"] == "application/json"
        fields = json.loads(body) if is_json else dict(urllib.parse.parse_qsl(url.query))
        ports = self.server.server_address[1], self.client_address[1]
        request = ReceivedRequest(*ports, time.monotonic(), fields, body)
        reply = self.server.cluster.take_reply(url.path.rpartition("/")[2], request)
        self.server.cluster.closed.wait(reply.delay)
        self.close_connection = reply.closes_connection
        if reply.status:
            data = reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
            self.send_response_only(reply.status)
            for name, value in {"Content-Length": len(data), **reply.headers}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(data)

    do_GET = do_PUT = do_DELETE = do_POST  # noqa: N815
