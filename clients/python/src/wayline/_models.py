"""Arguments and results. Durations are in seconds."""

import binascii
import os
import time
from collections.abc import Iterable, Mapping
from dataclasses import KW_ONLY, dataclass, field
from typing import Literal

from ._clock import read_clock
from ._errors import WaylineError, create_error
from ._protocol import Json, compute_expiry, encode_bytes, encode_duration, encode_ttl
from ._result_tracker import record_result

MessageState = Literal["ready", "delayed", "blocked", "in_flight", "dead"]
Priority = Literal["low", "normal", "high"]


@dataclass(frozen=True)
class StateInfo:
    """One version of a key's state."""

    version: int
    size: int
    sha256: str


@dataclass(frozen=True)
class State(StateInfo):
    """One version of a key's state, with its verified bytes."""

    data: bytes = field(repr=False)


@dataclass(frozen=True)
class LeaseInfo:
    """A key's lease. `token` is the newest one issued, also when the key is free."""

    held: bool
    owner: str
    token: int
    remaining: float
    waiter_count: int
    revoked: bool


@dataclass(frozen=True)
class KeyInfo:
    """A listed key. The other fields may be stale; `version` is 0 if the key has no state."""

    key: str
    held: bool
    owner: str
    token: int
    version: int
    size: int
    # Set, in place of the other fields, if the key's stored object is damaged.
    error: str = ""


@dataclass(frozen=True)
class KeyPolicy:
    """The history and the expiry of the keys with a prefix. A `retention` of None never ends."""

    history_count: int
    retention: float | None


@dataclass(frozen=True)
class NewMessage:
    """A message to enqueue. With a `key` it is a task.

    The queue adds no other message with its `unique_id` for `unique_for` seconds (default: a day).
    """

    body: bytes
    _: KW_ONLY
    key: str | None = None
    delay: float = 0
    priority: Priority = "normal"
    attributes: Mapping[str, str] | None = None
    group: str | None = None
    unique_id: str | None = None
    unique_for: float | None = None


@dataclass(frozen=True)
class FollowUp:
    """A message that is enqueued exactly once if its task completes, or when its group ends.

    A task's follow-up joins the task's group, unless it names another `group` or has `no_group`.
    """

    queue: str
    body: bytes
    _: KW_ONLY
    key: str | None = None
    delay: float = 0
    priority: Priority = "normal"
    attributes: Mapping[str, str] | None = None
    group: str | None = None
    no_group: bool = False

    def __post_init__(self) -> None:
        record_result()


class MessageId(str):
    """The ID of an enqueued message.

    If `is_duplicate`, the message was not added, and this is the ID of the first one with its
    `unique_id`.
    """

    is_duplicate = False


@dataclass(frozen=True)
class Completion:
    """What a worker's handler returns to commit it. The fields are those of `Task.complete`."""

    state: bytes | os.PathLike[str] | None = None
    _: KW_ONLY
    follow_ups: Iterable[FollowUp] = ()

    def __post_init__(self) -> None:
        record_result()


@dataclass(slots=True)
class Message:
    """One delivery of a message."""

    message_id: str
    body: bytes = field(repr=False)
    receipt: str
    attempt: int
    _deadline: float = field(repr=False)
    key: str | None
    token: int | None
    last_error: str = ""
    attributes: Mapping[str, str] = field(default_factory=dict)
    group: str | None = None
    # The earlier attempts that were refunded, or preceded a redrive. A backoff should omit them.
    uncounted_attempts: int = 0

    @property
    def is_valid(self) -> bool:
        return read_clock() < self._deadline

    @property
    def expires_at(self) -> float:
        """A `time.monotonic` value. `Queue.extend` moves it, and so does a machine's suspension."""
        return time.monotonic() + self._deadline - read_clock()


@dataclass(frozen=True)
class AttemptRecord:
    """One delivery of a message. `owner` names its worker, and `start_time` is a Unix time."""

    attempt: int
    owner: str
    start_time: float
    duration: float
    error: str


@dataclass(frozen=True)
class ListedMessage:
    """A message in its queue. `error` says why its `body` and `attributes` are missing."""

    message_id: str
    key: str | None
    body: bytes = field(repr=False)
    attempt: int
    last_error: str
    attributes: Mapping[str, str]
    priority: Priority
    group: str | None
    age: float
    delay: float
    error: WaylineError | None
    state: MessageState = "ready"
    # Set in a `GroupDescription`.
    queue: str | None = None
    # The delivery in flight, with its running time so far.
    running_attempt: AttemptRecord | None = None
    # The last 5 attempts that have ended, the oldest first.
    attempts: tuple[AttemptRecord, ...] = ()


@dataclass(frozen=True)
class Refusal:
    """A message whose receipt was refused."""

    message: Message
    error: WaylineError


@dataclass(frozen=True)
class QueueSettings:
    """A limit of 0 means no limit."""

    partitions: int
    max_attempts: int
    max_messages_per_item: int
    ordered_by_key: bool = False
    max_in_flight: int = 0
    limits: tuple[str, ...] = ()


@dataclass(frozen=True)
class QueueStatus:
    settings: QueueSettings
    ready_count: int
    in_flight_count: int
    delayed_count: int
    dead_count: int
    outgoing_count: int
    oldest_age: float
    blocked_count: int = 0
    consumer_count: int = 0
    partition_count: int = 0
    pause_reason: str | None = None
    # The most failed attempts of a message that was retried in the last 10 minutes; 0 below 2.
    recent_failed_attempts: int = 0


def encode_message(message: bytes | NewMessage | FollowUp) -> Json:
    if not isinstance(message, (NewMessage, FollowUp)):
        return {"body": encode_bytes(message)}
    fields: Json = {"body": encode_bytes(message.body)}
    if message.key == "":
        raise ValueError("key must not be empty: pass None for a message that is not a task")
    if message.key is not None:
        fields["key"] = message.key
    if message.delay:
        fields["delay_ms"] = encode_duration("delay", message.delay)
    if message.priority != "normal":
        if not message.priority:
            raise ValueError(f"priority must be low, normal or high, not {message.priority!r}")
        fields["priority"] = message.priority
    if message.attributes:
        fields["attributes"] = dict(message.attributes)
    _add_name(fields, "group", message.group)
    if isinstance(message, FollowUp):
        fields["queue"] = message.queue
        if message.no_group:
            fields["no_group"] = True
    else:
        _add_name(fields, "unique_id", message.unique_id)
        if message.unique_for is not None:
            fields["unique_for_ms"] = encode_ttl("unique_for", message.unique_for)
    return fields


def _add_name(fields: Json, field_name: str, name: str | None) -> None:
    if name == "":
        raise ValueError(f"{field_name} must not be empty: pass None for a message without one")
    if name is not None:
        fields[field_name] = name


# The JSON mapping may omit a field that has its default value, and quotes 64-bit integers.


def parse_message_ids(fields: Json) -> list[MessageId]:
    message_ids = [MessageId(text) for text in fields["message_ids"]]
    for index in fields.get("duplicate_indexes", ()):
        message_ids[index].is_duplicate = True
    return message_ids


def parse_message(fields: Json, sent_at: float) -> Message:
    return Message(
        message_id=fields["message_id"],
        body=binascii.a2b_base64(fields.get("body", "")),
        receipt=fields["receipt"],
        attempt=fields["attempt"],
        _deadline=compute_expiry(sent_at, fields),
        key=fields.get("key") or None,
        token=int(fields.get("token", 0)) or None,
        uncounted_attempts=fields.get("uncounted_attempts", 0),
        last_error=fields.get("last_error", ""),
        attributes=fields.get("attributes", {}),
        group=fields.get("group") or None,
    )


def parse_attempt_record(fields: Json) -> AttemptRecord:
    return AttemptRecord(
        attempt=fields["attempt"],
        owner=fields.get("owner", ""),
        start_time=int(fields["start_time_ms"]) / 1000,
        duration=int(fields.get("duration_ms", 0)) / 1000,
        error=fields.get("error", ""),
    )


def parse_listed_message(fields: Json, default_state: MessageState = "ready") -> ListedMessage:
    failure, running_attempt = fields.get("error"), fields.get("running_attempt")
    return ListedMessage(
        message_id=fields["message_id"],
        key=fields.get("key") or None,
        body=binascii.a2b_base64(fields.get("body", "")),
        attempt=fields.get("attempt", 0),
        last_error=fields.get("last_error", ""),
        attributes=fields.get("attributes", {}),
        group=fields.get("group") or None,
        priority=fields["priority"],
        age=int(fields.get("age_ms", 0)) / 1000,
        delay=int(fields.get("delay_ms", 0)) / 1000,
        error=create_error(failure["message"], failure["code"]) if failure else None,
        state=fields.get("state", default_state),
        queue=fields.get("queue"),
        running_attempt=parse_attempt_record(running_attempt) if running_attempt else None,
        attempts=tuple(map(parse_attempt_record, fields.get("attempts", ()))),
    )


def parse_lease_info(fields: Json) -> LeaseInfo:
    return LeaseInfo(
        held=fields.get("held", False),
        owner=fields.get("owner", ""),
        token=int(fields.get("token", 0)),
        remaining=fields.get("remaining_ms", 0) / 1000,
        waiter_count=fields.get("waiter_count", 0),
        revoked=fields.get("revoked", False),
    )


def parse_state_info(fields: Json) -> StateInfo:
    return StateInfo(int(fields["version"]), int(fields.get("size", 0)), fields["sha256"])


def parse_key_info(fields: Json) -> KeyInfo:
    return KeyInfo(
        key=fields["key"],
        held=fields.get("held", False),
        owner=fields.get("owner", ""),
        token=int(fields.get("token", 0)),
        version=int(fields.get("version", 0)),
        size=int(fields.get("size", 0)),
        error=fields.get("error", {}).get("message", ""),
    )


def parse_key_policy(fields: Json) -> KeyPolicy:
    return KeyPolicy(
        history_count=fields.get("history_count", 0),
        retention=int(fields.get("retention_ms", 0)) / 1000 or None,
    )


def parse_queue_settings(fields: Json) -> QueueSettings:
    settings = fields.get("settings", {})
    return QueueSettings(
        partitions=settings.get("partitions") or 1,
        max_attempts=settings.get("max_attempts", 0),
        max_messages_per_item=settings.get("max_messages_per_item", 0),
        ordered_by_key=settings.get("ordered_by_key", False),
        max_in_flight=settings.get("max_in_flight", 0),
        limits=tuple(settings.get("limits", {}).get("names", ())),
    )


def parse_queue_status(fields: Json) -> QueueStatus:
    return QueueStatus(
        settings=parse_queue_settings(fields),
        ready_count=int(fields.get("ready_count", 0)),
        in_flight_count=int(fields.get("in_flight_count", 0)),
        delayed_count=int(fields.get("delayed_count", 0)),
        dead_count=int(fields.get("dead_count", 0)),
        outgoing_count=int(fields.get("outgoing_count", 0)),
        oldest_age=int(fields.get("oldest_age_ms", 0)) / 1000,
        blocked_count=int(fields.get("blocked_count", 0)),
        consumer_count=int(fields.get("consumer_count", 0)),
        partition_count=int(fields.get("partition_count", 0)),
        pause_reason=fields.get("pause_reason"),
        recent_failed_attempts=fields.get("recent_failed_attempts", 0),
    )
