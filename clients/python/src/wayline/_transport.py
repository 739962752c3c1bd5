"""One HTTP exchange with one server, over pooled connections."""

import contextlib
import http.client
import itertools
import json
import math
import os
import select
import socket
import ssl
import urllib.parse
import weakref
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from ._clock import jitter, read_clock
from ._errors import AccessDeniedError, WaylineError, create_error
from ._protocol import Json
from ._settings import ReloadingValue

CHUNK_BYTES = 256 << 10

FAILURE_COOLDOWN = 60.0

_CONNECT_TIMEOUT = 3.0
# Without this limit, the kernel accepts megabytes at once and hides the progress of an upload.
_MAX_UNSENT_BYTES = 64 << 10
# The part of a sent body that can still be in the buffers of proxies and links.
_MAX_BUFFERED_BYTES = 8 << 20
# The shares of a connect timeout for which successive new connections may stay silent.
_PROBE_TIMEOUT_FRACTIONS = (0.125, 0.125, 0.25, 0.5)
# A retry would get these statuses again. Any other status from a proxy is retried.
_PROXY_FAILURE_CODES = {
    400: "INVALID_ARGUMENT",
    401: "UNAUTHENTICATED",
    403: "PERMISSION_DENIED",
    413: "TOO_LARGE",
    414: "TOO_LARGE",
    431: "TOO_LARGE",
}
_UNSETTLING_CODES = ("UNAVAILABLE", "OVERLOADED", "UNAUTHENTICATED", "PERMISSION_DENIED")
# A server sends one of these with those codes. An HTTP proxy rewrites that header.
_DIRECT_CONNECTION_HEADERS = ("keep-alive, wayline-direct", "close, wayline-direct")

_all_connections: weakref.WeakSet[http.client.HTTPConnection] = weakref.WeakSet()


def _close_inherited_sockets() -> None:
    for connection in list(_all_connections):
        # connection.close() would wait for buffer locks that the parent's threads held.
        if connection.sock is not None and (descriptor := connection.sock.detach()) >= 0:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        connection.sock = None


os.register_at_fork(after_in_child=_close_inherited_sockets)


class AttemptError(Exception):
    """The failure of one attempt, which says nothing about earlier attempts."""

    def __init__(
        self,
        error: WaylineError,
        body: Json | None = None,
        *,
        is_foreign: bool = False,
        may_answer_copy: bool = False,
    ) -> None:
        super().__init__(error)
        body = body or {}
        self.error = error
        self.is_foreign = is_foreign
        # A proxy can answer with any status after it has forwarded the request.
        self.is_result_lost = is_foreign or error.code == "OUTCOME_UNKNOWN"
        self.may_have_applied = self.is_result_lost or may_answer_copy
        self.retry_after: float = body.get("retry_after_ms", 0) / 1000
        # Not 0 if the server refused the time in the request ID.
        self.cluster_time_ms = int(body.get("cluster_time_ms", 0))
        # Not 0 if the queue of a refused enqueue has grown.
        self.partition_count = int(body.get("partition_count", 0))


@contextlib.contextmanager
def _translate_network_errors(address: str, code: str) -> Iterator[None]:
    """Surrounds socket calls only, so that a local file's `OSError` is never retried."""
    try:
        yield
    except (OSError, http.client.HTTPException) as error:
        message = f"{address}: {error}"
        reason = getattr(error, "reason", None) or ""
        if "CERTIFICATE" in reason or "UNKNOWN_CA" in reason:
            raise AttemptError(AccessDeniedError(message, "CERTIFICATE_REFUSED")) from error
        raise AttemptError(create_error(message, code)) from error


class Response:
    """A response whose body has not been read yet."""

    def __init__(
        self, address: str, response: http.client.HTTPResponse, assume_proxy: bool
    ) -> None:
        self._address = address
        self._assume_proxy = assume_proxy
        self._response = response
        self.headers = response.headers

    def read_chunks(self) -> Iterator[bytes]:
        with _translate_network_errors(self._address, "OUTCOME_UNKNOWN"):
            while chunk := self._response.read(CHUNK_BYTES):
                yield chunk
            # read() with a size does not report a body that is shorter than Content-Length.
            if self._response.length:
                raise http.client.IncompleteRead(b"", self._response.length)

    def read_json(self) -> Json:
        if (body := self._parse_body()) is None:
            raise self._create_foreign_error("OUTCOME_UNKNOWN")
        return body

    def read_failure(self) -> AttemptError:
        body = self._parse_body() or {}
        if self._response.status == http.client.NOT_MODIFIED:  # It cannot have a body.
            error = create_error("the key has no newer state", "NOT_MODIFIED")
            return AttemptError(error, is_foreign=True)
        if "code" in body and "outcome" in body:
            code = "OUTCOME_UNKNOWN" if body["outcome"] == "unknown" else body["code"]
            # A proxy may have repeated an applied request on a server that cannot read its record.
            may_answer_copy = code in _UNSETTLING_CODES and (
                self._assume_proxy
                or self.headers.get("Connection") not in _DIRECT_CONNECTION_HEADERS
            )
            error = create_error(body.get("message", ""), code)
            return AttemptError(error, body, may_answer_copy=may_answer_copy)
        code = _PROXY_FAILURE_CODES.get(self._response.status, "OUTCOME_UNKNOWN")
        return self._create_foreign_error(code)

    def _parse_body(self) -> Json | None:
        try:
            body = json.loads(b"".join(self.read_chunks()))
        except ValueError:
            return None
        return body if isinstance(body, dict) else None

    def _create_foreign_error(self, code: str) -> AttemptError:
        message = f"{self._address}: HTTP {self._response.status} is not from a Wayline server"
        return AttemptError(create_error(message, code), is_foreign=True)


class _Connection(http.client.HTTPConnection):
    ip_address = ""
    # Set until the first response, which the server's session ticket precedes.
    unsaved_tls: tuple[ssl.SSLContext, ssl.SSLSocket] | None = None
    _head_parts: list[bytes] | None = None

    def take_head(self) -> bytes:
        """Ends the headers, and returns them instead of sending them."""
        parts = self._head_parts = []
        try:
            self.endheaders()
        finally:
            self._head_parts = None
        return b"".join(parts)

    def send(self, data: Any) -> None:
        if self._head_parts is None:
            super().send(data)
        else:
            self._head_parts.append(data)


class TlsSessions:
    """A client's latest TLS session, which any server with the same certificate can resume."""

    def __init__(self) -> None:
        self._latest: tuple[ssl.SSLContext, ssl.SSLSession] | None = None

    def get_session(self, context: ssl.SSLContext) -> ssl.SSLSession | None:
        latest = self._latest
        return latest[1] if latest and latest[0] is context else None

    def forget_session(self) -> None:
        self._latest = None

    def save_session(self, connection: _Connection) -> None:
        if connection.unsaved_tls:
            (context, tls_socket), connection.unsaved_tls = connection.unsaved_tls, None
            if (session := tls_socket.session) and session.has_ticket:
                self._latest = context, session


class Endpoint:
    """One address and the idle connections to it. It has no lock for `fork` to copy while held.

    The address can be a load balancer or a name of several servers, so a new connection is also the
    way to leave a bad server. See journal/decisions/leaving-a-bad-server.md.
    """

    def __init__(
        self,
        address: str,
        tls: ReloadingValue[ssl.SSLContext] | None,
        bearer_token: ReloadingValue[str],
        assume_proxy: bool = False,
        tls_sessions: TlsSessions | None = None,
    ) -> None:
        self._tls_sessions = tls_sessions or TlsSessions()
        self._assume_proxy = assume_proxy
        self._idle_connections: list[_Connection] = []
        url = urllib.parse.urlsplit(f"//{address}")
        if url.netloc != address or not url.hostname or not url.port:
            raise ValueError(f"endpoint {address!r} must have the form host:port")
        self.address = address
        self.failed_at = -math.inf
        self.has_responded = False
        self._host, self._port = url.hostname, url.port
        self._tls = tls
        self._shed_threshold = jitter.random()
        self._consecutive_failure_count = 0
        self._left_at = -math.inf
        self._left_ip_address = ""
        self._needs_long_probe = False
        self._bearer_token = bearer_token

    def _create_headers(self) -> dict[str, str]:
        bearer_token = self._bearer_token.get_value()
        return {"Authorization": f"Bearer {bearer_token}"} if bearer_token else {}

    @contextlib.contextmanager
    def send_request(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        chunks: Iterable[bytes],
        timeout: float,
    ) -> Iterator[Response]:
        """Yields a successful response, or raises `AttemptError`. `timeout` limits inactivity."""
        connection = self._take_connection() or self._find_server(min(timeout, _CONNECT_TIMEOUT))
        try:
            connection.sock.settimeout(timeout)
            connection.putrequest(method, target, skip_accept_encoding=True)
            for name, value in {**self._create_headers(), **headers}.items():
                connection.putheader(name, value)
            self._send_message(connection, chunks, timeout)
            with _translate_network_errors(self.address, "OUTCOME_UNKNOWN"):
                http_response = connection.getresponse()
            self.has_responded = True
            self._tls_sessions.save_session(connection)
            with http_response:
                response = Response(self.address, http_response, self._assume_proxy)
                failure = None if http_response.status == 200 else response.read_failure()
                if failure is None:
                    yield response
        except AttemptError as error:
            self._record_refusal(error)
            self._leave_server(connection)
            self.close()  # Each idle connection to a frozen server would cost another timeout.
            raise
        except BaseException:
            connection.close()
            raise
        if self._count_failure(failure) or self._is_shed(http_response):
            self._leave_server(connection)
        else:
            self._idle_connections.append(connection)
        if failure is not None:
            self._record_refusal(failure)
            raise failure

    def _record_refusal(self, failure: AttemptError) -> None:
        """A resumed session has its first certificate, which the context may have replaced."""
        if self._tls and failure.error.code in ("CERTIFICATE_REFUSED", "UNAUTHENTICATED"):
            self._tls_sessions.forget_session()
            self.close()

    def close(self) -> None:
        # No socket is polled, because the collector may have finalized it before this endpoint.
        with contextlib.suppress(IndexError):
            while True:
                self._idle_connections.pop().close()

    __del__ = close

    def _send_message(
        self, connection: _Connection, chunks: Iterable[bytes], timeout: float
    ) -> None:
        """Extends `timeout` by the time that buffered bytes need at the rate of the upload."""
        started_at, sent_size = read_clock(), 0
        remaining_chunks = iter(chunks)
        # A head in a packet of its own would cost the server a second read and TLS record.
        first_chunk = connection.take_head() + next(remaining_chunks, b"")
        try:
            for chunk in itertools.chain([first_chunk], remaining_chunks):
                unsent = memoryview(chunk)
                while unsent:
                    # The timeout of sendall() would cover the whole chunk.
                    with _translate_network_errors(self.address, "OUTCOME_UNKNOWN"):
                        size = connection.sock.send(unsent)
                    unsent, sent_size = unsent[size:], sent_size + size
                    buffered_fraction = min(_MAX_BUFFERED_BYTES / sent_size, 1)
                    drain_duration = (read_clock() - started_at) * buffered_fraction
                    connection.sock.settimeout(timeout + drain_duration)
        except AttemptError as failure:
            # A server that refuses a request may close early. Its response gives the reason.
            if isinstance(failure.__cause__, TimeoutError):
                raise

    def _take_connection(self) -> _Connection | None:
        with contextlib.suppress(IndexError):
            while True:
                connection = self._idle_connections.pop()
                if connection.sock is not None:
                    # An idle socket is readable only when the server has closed it.
                    if not _is_readable(connection.sock):
                        return connection
                    connection.close()
        return None

    def _is_shed(self, response: http.client.HTTPResponse) -> bool:
        """Returns whether the server asks this client to prefer another one."""
        try:
            return float(response.headers.get("Wayline-Shed-Fraction", 0)) > self._shed_threshold
        except ValueError:
            return False

    def _count_failure(self, failure: AttemptError | None) -> bool:
        """Returns whether to reconnect. In an outage of all servers, few failures do."""
        if failure is None or failure.error.code not in ("UNAVAILABLE", "OUTCOME_UNKNOWN"):
            self._consecutive_failure_count = 0
            return False
        self._consecutive_failure_count += 1
        return self._consecutive_failure_count <= 4 or self._consecutive_failure_count % 8 == 0

    def _leave_server(self, connection: _Connection) -> None:
        connection.close()
        self.failed_at = self._left_at = read_clock()
        self._left_ip_address = connection.ip_address

    def _find_server(self, timeout: float) -> _Connection:
        """Opens a connection. After a recent failure, it skips silent and shedding servers."""
        if read_clock() - self._left_at < FAILURE_COOLDOWN:
            # Short probes all fail on a slow link, so one with the whole timeout follows them.
            is_long, self._needs_long_probe = self._needs_long_probe, False
            fractions = (1.0,) if is_long else _PROBE_TIMEOUT_FRACTIONS
            for fraction in fractions:
                try:
                    connection = self._open_connection(timeout * fraction)
                    if self._probe_server(connection):
                        return connection
                except AttemptError as failure:
                    if not isinstance(failure.__cause__, TimeoutError):
                        raise
                    if fraction == fractions[-1]:
                        self._needs_long_probe = not is_long
                        raise
        return self._open_connection(timeout)

    def _probe_server(self, connection: _Connection) -> bool:
        """Returns whether the server accepts this client. Otherwise it closes `connection`."""
        is_usable = False
        try:
            with _translate_network_errors(self.address, "UNAVAILABLE"):
                connection.request("GET", "/v1/time", headers=self._create_headers())
                with connection.getresponse() as response:
                    response.read()
                    is_usable = not (response.will_close or self._is_shed(response))
        finally:
            if not is_usable:
                self._leave_server(connection)
        return is_usable

    def _open_connection(self, timeout: float) -> _Connection:
        connection = _Connection(self._host, self._port)
        connection.auto_open = False  # Its own connect() would use no TLS.
        _all_connections.add(connection)
        with _translate_network_errors(self.address, "UNAVAILABLE"):
            records = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
            ip_addresses = sorted(
                {str(record[4][0]) for record in records},
                key=lambda ip_address: (ip_address == self._left_ip_address, jitter.random()),
            )
            for ip_address in ip_addresses[:-1]:
                with contextlib.suppress(OSError):
                    return self._connect_socket(connection, ip_address, timeout)
            return self._connect_socket(connection, ip_addresses[-1], timeout)

    def _connect_socket(
        self, connection: _Connection, ip_address: str, timeout: float
    ) -> _Connection:
        connection.ip_address = ip_address
        connection.sock = socket.create_connection((ip_address, self._port), timeout)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(AttributeError, OSError):  # Not every system has the option.
            option = socket.TCP_NOTSENT_LOWAT
            connection.sock.setsockopt(socket.IPPROTO_TCP, option, _MAX_UNSENT_BYTES)
        if self._tls:
            context = self._tls.get_value()
            session = self._tls_sessions.get_session(context)
            try:
                connection.sock = tls_socket = context.wrap_socket(
                    connection.sock, server_hostname=self._host, session=session
                )
            except OSError:
                self._leave_server(connection)
                raise
            connection.unsaved_tls = context, tls_socket
        return connection


def _is_readable(connection: socket.socket) -> bool:
    if not hasattr(select, "poll"):  # Eventlet removes it.
        return bool(select.select([connection], [], [], 0)[0])
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))
