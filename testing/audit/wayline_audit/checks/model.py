"""Derives leases, deliveries, writes and reads from a history."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

from ..history import Attempt, Call, Json, group_by

DRIFT_FACTOR = 0.98


@dataclass(frozen=True)
class Violation:
    message: str
    evidence: list[Call]


@dataclass(eq=False)
class Grant:
    """A lease, a delivery, or both for a task. `uses` are the calls with its token or receipt."""

    call: Call
    fields: Json
    received_at: float
    deadline: float = -math.inf
    uses: list[Call] = field(default_factory=list)

    @property
    def key(self) -> str:
        return str(self.fields["key"])

    @property
    def token(self) -> int:
        return int(self.fields["token"])

    @property
    def valid_until(self) -> float:
        """The end of the promised validity, or the time at which the holder gave it up."""
        releases = [use.start for use in self.uses if is_release(use) and use.may_be_applied]
        return min([self.deadline, *releases])

    @property
    def ended_at(self) -> float:
        """The start of the first call that may have released or revoked the grant."""
        ends = [use for use in self.uses if is_release(use) or use.operation == "revoke"]
        return min((use.start for use in ends if use.may_be_applied), default=math.inf)

    def extend_deadline(self, attempt: Attempt, valid_for_ms: int) -> None:
        if valid_for_ms > 0:
            self.deadline = max(self.deadline, attempt.start + DRIFT_FACTOR * valid_for_ms / 1000)


@dataclass(frozen=True)
class Write:
    """`sha256` is None for a delete. `version` is None if no reply has shown it."""

    call: Call
    key: str
    token: int
    sha256: str | None
    version: int | None


@dataclass(frozen=True)
class Read:
    """`state` is empty if the key has none. `token` is 0 unless the state came with a grant."""

    call: Call
    key: str
    token: int
    end: float
    state: Json


class RunningMaximum:
    """Finds the highest number that any client had received before a given time."""

    def __init__(self, samples: Iterable[tuple[float, int, Call]]) -> None:
        ordered = sorted(samples, key=lambda sample: sample[0])
        self._times = [time for time, _, _ in ordered]
        initial: tuple[int, list[Call]] = (0, [])
        self._maxima = list(
            itertools.accumulate(
                ((number, [call]) for _, number, call in ordered),
                lambda highest, other: other if other[0] > highest[0] else highest,
                initial=initial,
            )
        )

    def get_before(self, time: float) -> tuple[int, list[Call]]:
        return self._maxima[bisect.bisect_left(self._times, time)]


def is_release(call: Call) -> bool:
    return call.operation in ("release", "ack", "nack", "complete") or "release" in call.request


def is_unordered_write(call: Call) -> bool:
    return call.operation in ("put_state", "delete_state") and call.request.keys().isdisjoint(
        ("sequence", "expected_version", "stage")
    )


def split_by_receipt(call: Call) -> Iterator[Call]:
    """Turns a call with `receipts` into one call for each, since they succeed or fail singly."""
    for index, receipt in enumerate(call.request["receipts"]):
        attempts = []
        for attempt in call.attempts:
            code, response = attempt.code, attempt.response
            if code == "OK":
                response = response["results"][index]
                code = "OK" if response["ok"] else response["error"]["code"]
            request = call.request | {"receipt": receipt}
            attempts.append(replace(attempt, request=request, code=code, response=response))
        yield Call(attempts)


def split_next(call: Call) -> Iterator[Call]:
    """Turns a call with `next` into itself and a dequeue with the same outcome."""
    yield call
    if "next" in call.request:
        request = {"queue": call.request["queue"]} | call.request["next"]
        attempts = [
            replace(
                attempt,
                operation="dequeue",
                request=request,
                response={"messages": []} | attempt.response.get("next", {}),
            )
            for attempt in call.attempts
        ]
        yield Call(attempts)


class Model:
    """Every message body and state value is unique, so its SHA-256 identifies it."""

    def __init__(self, calls: list[Call], faults: list[Json]) -> None:
        self.faults = faults
        self.http_calls = calls
        self.calls = [
            part
            for http_call in calls
            for call in split_next(http_call)
            for part in (split_by_receipt(call) if "receipts" in call.request else [call])
        ]
        self.grants = list(self._find_grants())
        leases = [grant for grant in self.grants if grant.key]
        deliveries = [grant for grant in self.grants if "receipt" in grant.fields]
        self.leases_by_key = group_by(leases, lambda lease: lease.key)
        self.deliveries_by_body = group_by(deliveries, lambda each: each.fields["body"]["sha256"])
        self._attach_uses(leases, deliveries)
        self.senders_by_body = {
            message["body"]["sha256"]: (call, {"queue": call.request["queue"]} | message)
            for call in self.get_calls("enqueue", "complete")
            for message in call.request["messages" if call.operation == "enqueue" else "follow_ups"]
        }
        self.reads = list(self._find_reads())
        self.writes = list(self._find_writes(leases))
        self.reads_by_key = group_by(self.reads, lambda read: read.key)
        self.writes_by_key = group_by(self.writes, lambda write: write.key)

    def get_calls(self, *operations: str) -> list[Call]:
        return [call for call in self.calls if call.operation in operations]

    def _find_grants(self) -> Iterator[Grant]:
        for call in self.get_calls("acquire", "dequeue"):
            grants: dict[object, Grant] = {}
            for attempt in call.successes:
                for fields in list_granted(attempt):
                    identity = fields.get("receipt", fields["token"])
                    grant = grants.setdefault(identity, Grant(call, fields, attempt.end))
                    grant.extend_deadline(attempt, fields["valid_for_ms"])
            yield from grants.values()

    def _attach_uses(self, leases: list[Grant], deliveries: list[Grant]) -> None:
        by_token = {(lease.key, lease.token): lease for lease in leases}
        by_receipt = {
            (each.call.request["queue"], each.fields["receipt"]): each for each in deliveries
        }
        for call in self.calls:
            request = call.request
            if "receipt" in request:
                grant = by_receipt.get((request["queue"], request["receipt"]))
            else:
                grant = by_token.get((request.get("key", ""), request.get("token", 0)))
            # Staging publishes nothing, so it is neither fenced nor a write.
            if grant and "stage" not in request:
                grant.uses.append(call)
                for attempt in call.successes:
                    grant.extend_deadline(attempt, attempt.response.get("valid_for_ms", 0))

    def _find_reads(self) -> Iterator[Read]:
        for call in self.get_calls("get_state"):
            if call.result.code in ("OK", "NOT_FOUND"):
                state = call.result.response if call.is_applied else {}
                yield Read(call, call.request["key"], 0, call.end, state)
        for call in self.get_calls("acquire", "dequeue"):
            for attempt in call.successes:
                for fields in list_granted(attempt):
                    if fields["key"]:
                        state = fields.get("state", {})
                        yield Read(call, fields["key"], fields["token"], attempt.end, state)

    def _find_writes(self, leases: list[Grant]) -> Iterator[Write]:
        versions = {
            read.state["sha256"]: read.state["version"] for read in self.reads if read.state
        }
        staged_values = {
            attempt.response["staged_state"]: call.request["data"]
            for call in self.get_calls("put_state")
            if "stage" in call.request
            for attempt in call.successes
        }
        for lease in leases:
            for use in lease.uses:
                if use.operation in ("put_state", "delete_state", "complete"):
                    staged = staged_values.get(use.request.get("staged_state"), {})
                    sha256 = use.request.get("data", use.request.get("state", staged)).get("sha256")
                    version = use.result.response.get("version", versions.get(sha256))
                    yield Write(use, lease.key, lease.token, sha256, version)


def list_granted(attempt: Attempt) -> list[Json]:
    if attempt.operation == "acquire":
        return [attempt.response | {"key": attempt.request["key"]}]
    return list(attempt.response["messages"])
