"""Retries, error replies and store outages."""

from collections.abc import Iterator

from ..history import Attempt, group_by
from .groups import COUNT_FIELDS
from .model import Model, Violation, is_unordered_write

# The codes that this load can legitimately get. DATA_CORRUPTED is absent: no fault alters bytes.
HTTP_STATUSES = {
    "OK": 200,
    "NOT_MODIFIED": 304,
    "INVALID_ARGUMENT": 400,
    "NOT_FOUND": 404,
    "LEASE_HELD": 409,
    "FENCED": 409,
    "VERSION_MISMATCH": 409,
    "SUPERSEDED": 409,
    "REQUEST_ID_CONFLICT": 409,
    "GROUP_CLOSED": 409,
    "OVERLOADED": 429,
    "UNAVAILABLE": 503,
    "OUTCOME_UNKNOWN": 504,
}
# A replay computes these anew. The checks of leases, state and queues cover them.
RECOMPUTED_FIELDS = (
    "valid_for_ms",
    "state",
    "messages",
    "hint_partition",
    "next",
    "partition_count",
    "is_congested",
    "is_cancelled",
    "idle_partition",
    "owner_hint",
    *COUNT_FIELDS,
    "reason",
)
MESSAGE_LISTINGS = ("list_messages", "list_scheduled_tasks")
REQUIRED_OPERATIONS = ("acquire", "put_state", "get_state", "enqueue", "ack", "complete")


def get_stable_result(attempt: Attempt) -> object:
    if attempt.code != "OK":
        return attempt.code
    return {
        name: value for name, value in attempt.response.items() if name not in RECOMPUTED_FIELDS
    }


def get_receipts(attempt: Attempt) -> set[str]:
    return {message["receipt"] for message in attempt.response.get("messages", [])}


def check_replays(model: Model) -> Iterator[Violation]:
    for call in (call for call in model.calls if call.operation not in MESSAGE_LISTINGS):
        for attempt in call.attempts:
            if attempt.is_settled and (
                get_stable_result(attempt) != get_stable_result(call.result)
                or not get_receipts(attempt) <= get_receipts(call.result)
            ):
                yield Violation(
                    f"{call.operation} got {call.result.code}, then a different {attempt.code}",
                    [call],
                )


def check_replayed_deliveries(model: Model) -> Iterator[Violation]:
    """A retry of a dequeue or `next` may omit only the deliveries that have ended."""
    for body, deliveries in model.deliveries_by_body.items():
        for delivery in deliveries:
            for attempt in delivery.call.successes:
                if (
                    delivery.received_at < attempt.start
                    and attempt.end < min(delivery.deadline, delivery.ended_at)
                    and delivery.fields["receipt"] not in get_receipts(attempt)
                ):
                    yield Violation(f"a retry omitted the delivery of body {body}", [delivery.call])


def check_request_id_conflicts(model: Model) -> Iterator[Violation]:
    """The load names another partition for an ID only if its first request has named one."""
    mutations = [call for call in model.http_calls if "request_id" in call.request]
    scopes = group_by(
        mutations,
        lambda call: (call.request["request_id"], call.operation, call.request.get("partition")),
    )
    for first, *others in scopes.values():
        if first.result.code == "REQUEST_ID_CONFLICT":
            yield Violation("a new request_id was reported as a conflict", [first])
        for other in others:
            if other.result.is_settled and other.result.code != "REQUEST_ID_CONFLICT":
                yield Violation(f"a reused request_id got {other.result.code}", [first, other])


def check_error_replies(model: Model) -> Iterator[Violation]:
    for call in model.http_calls:
        for attempt in call.attempts:
            status, code = attempt.http_status, attempt.code
            expected_outcome = "unknown" if code == "OUTCOME_UNKNOWN" else "not_applied"
            if status and (
                HTTP_STATUSES.get(code) != status
                or (code == "NOT_FOUND" and call.operation != "get_state")
                or (code == "INVALID_ARGUMENT" and not is_unordered_write(call))
                or (code != "OK" and attempt.response.get("outcome") != expected_outcome)
            ):
                yield Violation(f"unexpected reply {status} {code} to {call.operation}", [call])


def check_store_outages(model: Model) -> Iterator[Violation]:
    """Every result but the cluster time takes a store write."""
    outages = [fault for fault in model.faults if fault["is_store_outage"]]
    for call in (call for call in model.calls if call.operation != "get_time"):
        for attempt in call.attempts:
            if attempt.is_settled:
                for outage in outages:
                    if outage["start"] < attempt.start and attempt.end < outage["end"]:
                        yield Violation(f"{call.operation} was answered during {outage}", [call])


def check_coverage(model: Model) -> Iterator[Violation]:
    """A history without successful calls would pass every other check."""
    for operation in REQUIRED_OPERATIONS:
        if not any(call.is_applied for call in model.get_calls(operation)):
            yield Violation(f"the history has no successful {operation}", [])
