"""Derives leases, deliveries, writes and reads from a history."""

import bisect
import itertools
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

from ..history import Attempt, Call, Json, group_by

DRIFT_FACTOR = 0.98
REMOVING_OPERATIONS = ("ack", "complete")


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
    # The start of the first call that may have deleted the plain message of this delivery.
    deleted_at: float = math.inf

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
        return min([self.deadline, self.deleted_at, *releases])

    @property
    def ended_at(self) -> float:
        """The start of the first call that may have released or revoked the grant."""
        ends = [use for use in self.uses if is_release(use) or use.operation == "revoke"]
        return min([self.deleted_at, *(use.start for use in ends if use.may_be_applied)])

    def extend_deadline(self, attempt: Attempt, valid_for_ms: int) -> None:
        if valid_for_ms > 0:
            self.deadline = max(self.deadline, attempt.start + DRIFT_FACTOR * valid_for_ms / 1000)


@dataclass(eq=False)
class Message:
    """A message that a client sent, with the calls that showed it or may have changed it."""

    sender: Call
    fields: Json
    deliveries: list[Grant]
    cancels: list[Call]
    message_ids: set[str] = field(default_factory=set)
    listings: list[tuple[Call, Json]] = field(default_factory=list)
    deletions: list[Call] = field(default_factory=list)
    redrives: list[Call] = field(default_factory=list)

    def __str__(self) -> str:
        return f"body {self.fields['body']['sha256']}"

    @property
    def queue(self) -> str:
        return str(self.fields["queue"])

    @property
    def key(self) -> str:
        return str(self.fields.get("key", ""))

    @property
    def is_added(self) -> bool:
        """Whether the history proves that the queue had the message."""
        is_conditional = "unique_id" in self.fields or self.sender.operation == "create_group"
        is_confirmed = self.sender.is_applied and not is_conditional
        return is_confirmed or bool(self.deliveries or self.listings)

    @property
    def acknowledgements(self) -> list[Call]:
        """The acks and completions that may have been applied, and that no delivery followed."""
        last_start = max((delivery.call.start for delivery in self.deliveries), default=0)
        return [
            use
            for delivery in self.deliveries
            if delivery.received_at > last_start
            for use in delivery.uses
            if use.operation in REMOVING_OPERATIONS and use.may_be_applied
        ]

    @property
    def earliest_end(self) -> float:
        """The first time at which the message can have been done or deleted."""
        ends = self.acknowledgements + self.deletions
        return min((call.start for call in ends), default=math.inf)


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
    """An `expected_version` of 0 matches again after a delete, unless it has a `max_version`."""
    request = call.request
    return (
        call.operation in ("put_state", "delete_state")
        and request.keys().isdisjoint(("sequence", "stage"))
        and not request.get("expected_version")
        and not request.keys() >= {"expected_version", "max_version"}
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
            message["body"]["sha256"]: (call, {"queue": call.request.get("queue")} | message)
            for call in self.get_calls("enqueue", "complete", "create_group")
            for message in call.request["messages" if call.operation == "enqueue" else "follow_ups"]
        }
        self.messages = self._find_messages()
        self._attach_edits()
        self._policies = [call.request for call in self.get_calls("put_key_policy")]
        self.reads = list(self._find_reads())
        self.writes = list(self._find_writes(leases))
        self.reads_by_key = group_by(self.reads, lambda read: read.key)
        self.writes_by_key = group_by(self.writes, lambda write: write.key)

    def get_calls(self, *operations: str) -> list[Call]:
        return [call for call in self.calls if call.operation in operations]

    def get_queue_settings(self, name: str) -> dict[str, int]:
        """Returns the setting of each queue that has it. The load sets it before the first use."""
        return {
            call.request["queue"]: value
            for call in self.get_calls("configure_queue")
            if call.is_applied and (value := call.request["settings"].get(name))
        }

    def get_policy(self, key: str) -> Json:
        """The load puts each policy once, before it uses any key."""
        matches = [policy for policy in self._policies if key.startswith(policy["prefix"])]
        return max(matches, key=lambda policy: len(policy["prefix"]), default={})

    def find_listings(self, operation: str) -> Iterator[list[Call]]:
        """Yields each chain of pages from a first to a last, linked by their page tokens."""
        chains: dict[tuple[object, ...], list[Call]] = {}
        for page in (call for call in self.get_calls(operation) if call.is_applied):
            subject = [page.request.get(name) for name in ("queue", "state", "prefix")]
            pages = [*chains.get((*subject, page.request.get("page_token")), []), page]
            if next_token := page.result.response["next_page_token"]:
                chains[(*subject, next_token)] = pages
            else:
                yield pages

    def _find_messages(self) -> list[Message]:
        cancels = group_by(
            (call for call in self.get_calls("cancel_group") if call.may_be_applied),
            lambda call: call.request["group"],
        )
        messages = {
            body: Message(
                sender, fields, self.deliveries_by_body.get(body, []), cancels[fields.get("group")]
            )
            for body, (sender, fields) in self.senders_by_body.items()
        }
        for call in self.get_calls("enqueue"):
            message_ids = call.result.response.get("message_ids", [])
            for fields, message_id in zip(call.request["messages"], message_ids, strict=False):
                messages[fields["body"]["sha256"]].message_ids.add(message_id)
        for call in self.get_calls("list_messages"):
            for fields in call.result.response.get("messages", []):
                if message := messages.get(fields["body"]["sha256"]):
                    message.listings.append((call, fields))
                    message.message_ids.add(fields["message_id"])
        for message in messages.values():
            message.message_ids.update(each.fields["message_id"] for each in message.deliveries)
        return list(messages.values())

    def _attach_edits(self) -> None:
        messages = {
            (message.queue, message_id): message
            for message in self.messages
            if message.is_added
            for message_id in message.message_ids
        }
        for call in self.get_calls("delete_messages", "redrive"):
            changes = call.result.response if call.is_applied else call.request
            for message_id in changes.get("message_ids", []) if call.may_be_applied else []:
                if message := messages.get((call.request["queue"], message_id)):
                    edits = message.redrives if call.operation == "redrive" else message.deletions
                    edits.append(call)
        for message in self.messages:
            if message.deletions and not message.key:
                for delivery in message.deliveries:
                    delivery.deleted_at = message.deletions[0].start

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
            if call.result.code in ("OK", "NOT_FOUND") and "version" not in call.request:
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
