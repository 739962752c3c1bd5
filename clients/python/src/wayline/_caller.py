"""The one layer that retries: failover, request IDs, backoff and unknown outcomes."""

import functools
import itertools
import json
import math
import os
import time
import urllib.parse
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import Protocol, TypeVar

from ._background import run_cleanup
from ._cancellation import check_cancellation, is_call_cancelled
from ._clock import jitter, read_clock
from ._enqueue_windows import EnqueueWindows, Slot
from ._errors import (
    DeniedOutcomeUnknownError,
    InvalidRequestError,
    OutcomeUnknownError,
    UnavailableError,
    WaylineError,
)
from ._locks import create_reentrant_lock
from ._protocol import DEDUPLICATION_WINDOW, MAX_FRAME_BYTES, Json
from ._request_ids import ClusterClock, PartitionCounts, generate_request_id
from ._routing import MAX_ROUTED_WAIT, HintRouter
from ._tracing import KeptContexts, TraceInjector
from ._transport import CHUNK_BYTES, FAILURE_COOLDOWN, AttemptError, Endpoint, Response

# Only a resumable request is sent later than this after an attempt whose outcome is unknown.
MAX_RETRY_DURATION = DEDUPLICATION_WINDOW / 2

# The timeout starts low, to leave a frozen server early, and doubles until it exceeds the 10 s
# within which a working server answers.
FIRST_ATTEMPT_TIMEOUT = 3.0
MAX_ATTEMPT_TIMEOUT = 12.0
# HTTP/1.1 has no ping, so a completion or ack that takes far longer than usual must stand for one.
_MIN_SUSPICION_TIMEOUT = 1.0
_SUSPICION_LATENCY_FACTOR = 4
_MAX_SUSPICION_BYTES = 64 << 10
# A proxy that accepts a whole body at once hides its progress, so retries allow for this rate.
_MIN_UPLOAD_BYTES_PER_SECOND = 16 << 10

_FIRST_BACKOFF = 0.05
_MAX_BACKOFF = 2.0
_IDLE_DELAY_FACTOR = 8
# After an outage, servers give holders only 3 s more to renew.
_MAX_RENEWAL_BACKOFF = 0.5

# Fewer consecutive refusals can come from a load balancer with some misconfigured servers.
_MIN_CERTIFICATE_REFUSAL_COUNT = 32

_RETRYABLE_CODES = {"OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"}
# These refusals prove that no attempt of the request was applied. Others, such as
# UNAUTHENTICATED, are given before a server has looked for the request's record.
_SETTLING_CODES = {
    "LEASE_HELD",
    "FENCED",
    "VERSION_MISMATCH",
    "SUPERSEDED",
    "NOT_FOUND",
    "GROUP_CLOSED",
    "REQUEST_ID_CONFLICT",
}

_T = TypeVar("_T")


class Body(Protocol):
    """A raw request body that each attempt can read again."""

    size: int

    def read_chunks(self) -> Iterator[bytes]: ...


@dataclass
class Request:
    """`fields` are sent as JSON in a POST or PUT without a `body`, else as query parameters."""

    method: str
    path: str
    fields: Json = field(default_factory=dict)
    body: Body | None = None
    # Chosen by the application, which may have sent it before.
    request_id: str | None = None
    # The monotonic time after which a result is useless, when it precedes the client's timeout.
    deadline: float = math.inf
    attempt_timeout: float = FIRST_ATTEMPT_TIMEOUT
    # Exempts a renewal from the retry budget, so that other calls cannot cost a lease.
    is_renewal: bool = False
    # Adds the resume timeout to the client's timeout, so that a job's call outlasts an outage.
    is_resumable: bool = False
    # Makes a dequeue resumable once an attempt's result is lost. False ends its retries.
    may_resume_if_unknown: Callable[[], bool] | None = None
    # A release or nack is also sent after a close or a cancellation.
    ends_grant: bool = False
    # Returns the request that gives back what a response has granted, if anything.
    create_refund: "Callable[[Json], Request | None] | None" = None
    # Gets the path and the fields of each attempt before it is sent.
    record_attempt: Callable[[str, Json], None] | None = None
    # Runs before each attempt and each chunk of its body, and ends the call by raising.
    check_abort: Callable[[], None] | None = None
    # Runs after each attempt that was refused with OVERLOADED.
    record_overload: Callable[[], None] | None = None


def compute_attempt_timeout(ttl: float) -> float:
    """Returns a first attempt's timeout that leaves time for retries within a lease of `ttl`."""
    return min(max(ttl / 6, 0.25), FIRST_ATTEMPT_TIMEOUT)


class RetryBudget:
    """A token bucket that limits retries to a burst, a low rate and a tenth of all calls."""

    CAPACITY = 100.0
    TOKENS_PER_SECOND = 10.0
    TOKENS_PER_CALL = 0.1
    # After an outage, the waiting calls resume as fast as the servers answer them.
    TOKENS_PER_SUCCESSFUL_RETRY = 10.0

    def __init__(self) -> None:
        self._lock = create_reentrant_lock()  # A signal handler can make a call.
        self._token_count = self.CAPACITY
        self._refilled_at = read_clock()

    def record_call(self) -> None:
        with self._lock:
            self._token_count += self.TOKENS_PER_CALL

    def record_successful_retry(self) -> None:
        with self._lock:
            self._token_count += self.TOKENS_PER_SUCCESSFUL_RETRY

    def take_token(self) -> bool:
        with self._lock:
            now = read_clock()
            refill = (now - self._refilled_at) * self.TOKENS_PER_SECOND
            self._token_count = min(self._token_count + refill, self.CAPACITY)
            self._refilled_at = now
            if self._token_count < 1:
                return False
            self._token_count -= 1
            return True


class Caller:
    """Sends each request until it has a final result or its timeout ends."""

    def __init__(self, endpoints: list[Endpoint], timeout: float, resume_timeout: float) -> None:
        self.resume_timeout = resume_timeout
        self.trace_injector: TraceInjector | None = None
        self.kept_contexts = KeptContexts()
        self._endpoints = endpoints
        self._timeout = timeout
        self.is_closed = False
        # Consecutive, and across calls, because the retry budget may allow a call few attempts.
        self._certificate_refusal_count = 0
        self._cluster_clock = ClusterClock()
        self.partition_counts = PartitionCounts()
        self.reset_process_state()
        _all_callers.add(self)

    def reset_process_state(self) -> None:
        # Each process has its own order of preference, so a failed server's clients spread out.
        jitter.shuffle(self._endpoints)
        self._router = HintRouter(self._endpoints)
        self._budget = RetryBudget()
        self._enqueue_windows = EnqueueWindows()
        self._peak_latency = FIRST_ATTEMPT_TIMEOUT

    def close(self) -> None:
        self.is_closed = True
        for endpoint in self._endpoints:
            endpoint.close()

    def call_json(self, request: Request) -> Json:
        return self.send_request(request, Response.read_json)[0]

    def call_enqueue(self, request: Request) -> Json:
        """Waits for a slot in the queue's window first, which counts toward the timeout."""

        def check_abort() -> None:
            check_cancellation()
            if self.is_closed:
                raise ValueError("the client is closed")

        windows = self._enqueue_windows
        started_at = read_clock()
        deadline = started_at + self._timeout
        slot = Slot(request.path, deadline)
        try:
            # With under a quarter of its timeout left, a call would often end as unknown.
            if not windows.acquire_slot(slot, started_at + self._timeout * 3 / 4, check_abort):
                message = f"POST {request.path} timed out behind other enqueues of this client"
                error = UnavailableError(message, "OVERLOADED")
                if request.request_id:  # The application may be repeating an unknown call.
                    raise _create_unknown_error(request, {"request_id": request.request_id}, error)
                raise error
            record_overload = functools.partial(windows.record_response, slot, is_congested=True)
            response = self.call_json(
                replace(request, deadline=deadline, record_overload=record_overload)
            )
            windows.record_response(slot, bool(response.get("is_congested")))
        finally:
            windows.release_slot(slot)
        self.partition_counts.record_count(request.path, response.get("partition_count") or 1)
        return response

    def call_timed(self, request: Request) -> tuple[Json, float]:
        return self.send_request(request, Response.read_json)

    def send_request(
        self, request: Request, read_response: Callable[[Response], _T]
    ) -> tuple[_T, float]:
        """Returns the result of `read_response` and the send time of the attempt that it read."""
        fields = dict(request.fields)
        try:
            return self._send_attempts(request, fields, read_response)
        except BaseException as error:
            may_have_grant = request.create_refund and fields.get("request_id")
            if may_have_grant and self._is_abandoned(request, error):
                run_cleanup(lambda: self.repeat_and_refund(replace(request, fields=fields)))
            raise
        finally:
            if self.is_closed:
                self.close()

    def send_in_background(self, request: Request | None) -> None:
        """Sends a release or nack, if there is one, until it has a result or outlasts an outage."""
        if request:
            run_cleanup(lambda: self.call_json(replace(request, is_resumable=True)))

    def repeat_and_refund(self, request: Request) -> None:
        """Learns what the call with the `request_id` in its fields has granted, and returns it."""
        assert request.create_refund
        repeat = Request(
            request.method,
            request.path,
            {**request.fields, "wait_ms": None},
            request_id=request.fields["request_id"],
            deadline=request.deadline,
            attempt_timeout=request.attempt_timeout,
            is_resumable=True,
            ends_grant=True,
        )
        if refund := request.create_refund(self.call_json(repeat)):
            self.call_json(replace(refund, deadline=request.deadline, is_resumable=True))

    def _is_abandoned(self, request: Request, error: BaseException) -> bool:
        """Returns whether `error` ended the call early, with an attempt that has no result."""
        if isinstance(error, OutcomeUnknownError):
            is_local = not isinstance(error.__cause__, WaylineError)
            return (is_local or _is_stopped(request)) and not is_call_cancelled()
        return not isinstance(error, WaylineError | ValueError)

    def _send_attempts(
        self, request: Request, fields: Json, read_response: Callable[[Response], _T]
    ) -> tuple[_T, float]:
        """Keeps the fields of the last attempt in `fields`."""
        is_mutation = request.method != "GET"
        if is_mutation:
            fields["request_id"] = request.request_id
            fields["first_attempt"] = False
        wait = (fields.get("wait_ms") or 0) / 1000
        wait_end = read_clock() + wait
        timeout_at = wait_end + self._timeout
        attempt_timeout = request.attempt_timeout
        unknown_since = math.inf
        refusing_endpoints: set[Endpoint] = set()
        refusal_count = 0
        was_sent = is_result_lost = False
        deadline, settle_by = self._compute_deadlines(
            request, timeout_at, unknown_since, is_result_lost
        )
        self._budget.record_call()

        for attempt_count in itertools.count(1):
            endpoint = self._choose_endpoint()
            self._router.close_unused(endpoint)
            owner = self._router.select_endpoint(request.path) if attempt_count == 1 else None
            if owner and owner is not endpoint:
                endpoint = owner
                if wait > MAX_ROUTED_WAIT:
                    wait, fields["wait_ms"] = MAX_ROUTED_WAIT, math.floor(MAX_ROUTED_WAIT * 1000)
            sent_at = read_clock()
            body_size = 0
            idle_delay = 0.0
            try:
                if self.is_closed and not request.ends_grant:
                    raise ValueError("the client is closed")
                if not (request.is_renewal or request.ends_grant):
                    check_cancellation()
                if request.check_abort:
                    request.check_abort()
                timeout = max(min(attempt_timeout, deadline - sent_at), _FIRST_BACKOFF)
                if is_mutation and not fields["request_id"]:
                    if "partition_count" in fields:
                        fields["partition_count"] = self.partition_counts.get_count(request.path)
                    fields["request_id"] = generate_request_id(
                        self._read_cluster_time(endpoint, timeout), fields.get("partition_count")
                    )
                    fields["first_attempt"] = True
                    if fields.get("waiter_id") == "":
                        # The ID's time orders the waiter after a failover; later calls reuse it.
                        fields["waiter_id"] = request.fields["waiter_id"] = fields["request_id"]
                    sent_at = read_clock()
                elif is_mutation and not was_sent:
                    # Checks the token: through a proxy, a mutation's 401 is an unknown outcome.
                    self._read_cluster_time(endpoint, timeout)
                    sent_at = read_clock()
                was_sent = True
                if wait and attempt_count > 1:
                    # A whole new wait could outlast the timeout on a server that works.
                    wait = max(wait_end - sent_at, 0)
                    fields["wait_ms"] = math.floor(wait * 1000)
                if request.record_attempt:
                    request.record_attempt(request.path, fields)
                target, headers, chunks = _encode_request(request, fields)
                body_size = int(headers.get("Content-Length", 0))
                chunks = _stop_at_deadline(chunks, settle_by, request.check_abort)
                timeout = max(min(wait + attempt_timeout, deadline - sent_at), _FIRST_BACKOFF)
                ends_job = request.is_resumable and request.method == "POST" and not wait
                if ends_job and attempt_count == 1 and body_size <= _MAX_SUSPICION_BYTES:
                    timeout = min(timeout, self._compute_suspicion_timeout())
                with endpoint.send_request(
                    request.method, target, headers, chunks, timeout
                ) as reply:
                    result = read_response(reply)
                if ends_job:
                    self._peak_latency = max(read_clock() - sent_at, self._peak_latency / 2)
                self._certificate_refusal_count = 0
                if isinstance(result, dict):
                    self._router.record_response(request.path, endpoint, result)
                if attempt_count > 1:
                    self._budget.record_successful_retry()
                return result, sent_at
            except AttemptError as failure:
                error, retry_after = failure.error, failure.retry_after
                may_have_applied = was_sent and failure.may_have_applied
                is_result_lost |= was_sent and failure.is_result_lost
                if failure.is_foreign and request.request_id and error.code not in _RETRYABLE_CODES:
                    may_have_applied = True  # The application may be repeating an unknown call.
                if error.code == "CERTIFICATE_REFUSED":
                    refusing_endpoints.add(endpoint)
                    refusal_count += 1
                    self._certificate_refusal_count += 1
                    is_intermittent = self._has_received_response() and (
                        refusal_count < attempt_count
                        or self._certificate_refusal_count < _MIN_CERTIFICATE_REFUSAL_COUNT
                    )
                    if is_intermittent or len(refusing_endpoints) < len(self._endpoints):
                        # One server may be misconfigured.
                        error = UnavailableError(error.message, "UNAVAILABLE")
                else:
                    self._certificate_refusal_count = 0
                if cluster_time_ms := failure.cluster_time_ms:
                    self._cluster_clock.record_sample(cluster_time_ms, sent_at)
                if error.code == "OVERLOADED" and request.record_overload:
                    request.record_overload()
                if failure.partition_count:
                    self.partition_counts.record_count(request.path, failure.partition_count)
                if isinstance(failure.__cause__, TimeoutError):
                    max_timeout = MAX_ATTEMPT_TIMEOUT + body_size // _MIN_UPLOAD_BYTES_PER_SECOND
                    attempt_timeout = min(2 * attempt_timeout, max_timeout)
                elif attempt_count == 1 and error.code != "OVERLOADED":
                    idle_delay = _draw_idle_delay(request, min(read_clock() - sent_at, wait))
            except Exception as local_error:
                if unknown_since < math.inf:
                    raise _create_unknown_error(request, fields, local_error) from local_error
                raise

            if fields.get("request_id"):
                fields["first_attempt"] = False
                if may_have_applied:
                    unknown_since = min(unknown_since, sent_at)
                if cluster_time_ms and error.code == "OUTCOME_UNKNOWN":
                    break  # The ID is older than the servers' records, which is permanent.
                if cluster_time_ms and request.is_renewal:
                    # Only a renewal can be applied twice without harm. Any other call keeps its
                    # ID, because the refusal may be for a proxy's copy of an applied attempt.
                    fields["request_id"] = None
            deadline, settle_by = self._compute_deadlines(
                request, timeout_at, unknown_since, is_result_lost
            )
            # A load balancer may have one misconfigured server. A new client gives up early,
            # because its own TLS settings are the likelier cause.
            is_certificate_retryable = (
                error.code == "CERTIFICATE_REFUSED"
                and (
                    self._has_received_response() or refusal_count < _MIN_CERTIFICATE_REFUSAL_COUNT
                )
                and read_clock() < timeout_at
            )
            if error.code not in _RETRYABLE_CODES and not is_certificate_retryable:
                break
            endpoint.failed_at = read_clock()
            # The first refusals do not raise the backoff, so that a wrong CA is reported soon.
            backoff_step = max(
                attempt_count - min(refusal_count, _MIN_CERTIFICATE_REFUSAL_COUNT), 1
            )
            # The budget would also delay that report for concurrent calls.
            is_budget_exempt = request.is_renewal or (
                is_certificate_retryable and not self._has_received_response()
            )
            if idle_delay:
                time.sleep(max(min(idle_delay, (deadline - read_clock()) / 2), 0))
            if not self._back_off(request, backoff_step, retry_after, deadline, is_budget_exempt):
                break

        # A refusal that comes too late may be from a server that has expired the record.
        is_timely = read_clock() < settle_by
        is_settled = unknown_since == math.inf or (error.code in _SETTLING_CODES and is_timely)
        if not is_settled or (request.request_id and error.code in _RETRYABLE_CODES):
            # The class and the code tell a worker that no repeat can succeed.
            is_denied = error.code == "PERMISSION_DENIED" and not is_result_lost
            raise _create_unknown_error(request, fields, error, is_denied) from error
        if error.code == "OUTCOME_UNKNOWN":
            raise UnavailableError(error.message, "UNAVAILABLE")  # A read has no outcome.
        raise error

    def _has_received_response(self) -> bool:
        return any(endpoint.has_responded for endpoint in self._endpoints)

    def _compute_deadlines(
        self, request: Request, timeout_at: float, unknown_since: float, is_result_lost: bool
    ) -> tuple[float, float]:
        """Returns the end of the retries, and the last time at which a refusal settles them."""
        is_resumable = request.is_resumable or (is_result_lost and request.may_resume_if_unknown)
        if is_resumable and self.resume_timeout:
            # Its generated ID has a time, so a server that may have dropped its record says so.
            return min(request.deadline, timeout_at + self.resume_timeout), math.inf
        settle_by = unknown_since + MAX_RETRY_DURATION
        return min(request.deadline, timeout_at, settle_by), settle_by

    def _read_cluster_time(self, endpoint: Endpoint, timeout: float) -> int:
        """Returns the cluster time in milliseconds. Asks `endpoint` without a recent sample."""
        if (time_ms := self._cluster_clock.estimate_time_ms()) is None:
            sent_at = read_clock()
            with endpoint.send_request("GET", "/v1/time", {}, [], timeout) as reply:
                time_ms = int(reply.read_json().get("time_ms", 0))
            if not time_ms:
                message = f"{endpoint.address}: the response to GET /v1/time has no time_ms"
                raise AttemptError(UnavailableError(message, "UNAVAILABLE"))
            self._cluster_clock.record_sample(time_ms, sent_at)
        return time_ms

    def _compute_suspicion_timeout(self) -> float:
        """Is short at most once in a cooldown, so that an overload causes few reconnections."""
        cutoff = read_clock() - FAILURE_COOLDOWN
        if len(self._endpoints) == 1 or any(other.failed_at > cutoff for other in self._endpoints):
            return math.inf
        return max(_MIN_SUSPICION_TIMEOUT, _SUSPICION_LATENCY_FACTOR * self._peak_latency)

    def _choose_endpoint(self) -> Endpoint:
        """Returns the first endpoint without a recent failure, else the least recently failed."""
        cutoff = read_clock() - FAILURE_COOLDOWN
        return min(self._endpoints, key=lambda endpoint: max(endpoint.failed_at, cutoff))

    def _back_off(
        self,
        request: Request,
        attempt_count: int,
        retry_after: float,
        deadline: float,
        is_budget_exempt: bool,
    ) -> bool:
        """Sleeps until the next attempt is due. Returns False if that is after `deadline`."""
        max_backoff = min(
            _MAX_RENEWAL_BACKOFF if request.is_renewal else _MAX_BACKOFF, request.attempt_timeout
        )
        backoff = min(_FIRST_BACKOFF * 2 ** min(attempt_count - 1, 16), max_backoff)
        delay = retry_after + jitter.uniform(0, max(backoff, min(retry_after, _MAX_BACKOFF)))
        while read_clock() + delay < deadline:
            time.sleep(delay)
            if _is_stopped(request):
                break
            if is_budget_exempt or self._budget.take_token():
                return read_clock() < deadline  # The process may have been paused.
            delay = jitter.uniform(0, _MAX_BACKOFF)
        return False


def _draw_idle_delay(request: Request, waited: float) -> float:
    """Keeps a lost server's idle consumers from delaying the handshakes of its running jobs.

    A lost delivery ages meanwhile, so the limit is the attempt timeout, a sixth of the visibility.
    """
    if not request.path.endswith("/dequeue"):
        return 0.0
    max_delay = min(_IDLE_DELAY_FACTOR * waited, request.attempt_timeout)
    return jitter.uniform(max_delay / 3, max_delay)


def _is_stopped(request: Request) -> bool:
    """Returns whether `request` is the dequeue of a worker that has been stopped."""
    return request.may_resume_if_unknown is not None and not request.may_resume_if_unknown()


def _encode_request(request: Request, fields: Json) -> tuple[str, dict[str, str], Iterable[bytes]]:
    """Returns the target, headers and body chunks of one attempt."""
    fields = {name: value for name, value in fields.items() if value is not None}
    if request.method in ("POST", "PUT") and request.body is None:
        data = json.dumps(fields).encode()
        if len(data) > MAX_FRAME_BYTES:
            message = f"the request has {len(data)} bytes, the limit is {MAX_FRAME_BYTES}: split it"
            raise InvalidRequestError(message, "TOO_LARGE")
        # Between two chunks, a retry checks whether it is too late.
        chunks = (data[start : start + CHUNK_BYTES] for start in range(0, len(data), CHUNK_BYTES))
        return request.path, _create_headers("application/json", len(data)), chunks
    query = {
        name: json.dumps(value) if isinstance(value, bool) else value
        for name, value in fields.items()
    }
    target = f"{request.path}?{urllib.parse.urlencode(query, quote_via=urllib.parse.quote)}"
    if request.body is None:
        return target.removesuffix("?"), {}, []
    headers = _create_headers("application/octet-stream", request.body.size)
    return target, headers, request.body.read_chunks()


def _create_headers(content_type: str, size: int) -> dict[str, str]:
    return {"Content-Type": content_type, "Content-Length": str(size)}


def _stop_at_deadline(
    chunks: Iterable[_T], deadline: float, check_abort: Callable[[], None] | None
) -> Iterator[_T]:
    """Keeps a slow upload from arriving after the record of its earlier attempt has expired."""
    for chunk in chunks:
        if check_abort:
            check_abort()
        if read_clock() > deadline:
            raise TimeoutError("the retry would end too close to the deduplication window's end")
        yield chunk


def _create_unknown_error(
    request: Request, fields: Json, cause: Exception, is_denied: bool = False
) -> WaylineError:
    message = (
        f"{request.method} {request.path} with request_id {fields['request_id']!r} may have been"
        f" applied; its last attempt failed with {cause}"
    )
    if is_denied:
        return DeniedOutcomeUnknownError(message, "PERMISSION_DENIED")
    return OutcomeUnknownError(message, "OUTCOME_UNKNOWN")


_all_callers: weakref.WeakSet[Caller] = weakref.WeakSet()


def close_all_callers() -> None:
    for caller in list(_all_callers):
        caller.is_closed = True


def _reset_inherited_callers() -> None:
    for caller in list(_all_callers):
        caller.reset_process_state()


os.register_at_fork(after_in_child=_reset_inherited_callers)
