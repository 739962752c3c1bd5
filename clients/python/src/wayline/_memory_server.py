"""The server's side of one task at a time, for `wayline.testing`."""

import binascii
import hashlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, Literal, TypeVar

from ._caller import Request
from ._clock import read_clock
from ._errors import create_error
from ._models import FollowUp
from ._protocol import (
    MAX_ATTRIBUTE_BYTES,
    MAX_ATTRIBUTE_COUNT,
    MAX_BATCH_BYTES,
    MAX_BATCH_COUNT,
    MAX_DELAY,
    MAX_GROUPS_PER_REQUEST,
    MAX_INLINE_STATE_BYTES,
    MAX_KEY_BYTES,
    MAX_MESSAGE_BYTES,
    MAX_NAME_BYTES,
    MAX_VALUE_COUNT,
    Json,
    encode_bytes,
)

VISIBILITY = 24 * 3600
_T = TypeVar("_T")


@dataclass
class Attempt:
    """What a server would have stored for one call of the handler."""

    ending: Literal["completed", "retried", "dead"] = "retried"
    follow_ups: list[FollowUp] = field(default_factory=list)
    error: str = ""
    delay: float = 0


@dataclass(frozen=True)
class _State:
    data: bytes | None = None
    version: int = 0
    writer_id: str | None = None


@dataclass
class _MemoryResponse:
    data: bytes
    headers: dict[str, str]

    def read_chunks(self) -> Iterator[bytes]:
        yield self.data


class MemoryServer:
    """Answers a task's calls in place of a `Caller`."""

    is_closed = False
    resume_timeout = 0.0
    trace_injector = None

    def __init__(self) -> None:
        self.states: dict[str, _State] = {}
        self.delivery: Json = {}
        self.attempt = Attempt()
        self._staged_data = b""

    def store_state(self, key: str, data: bytes | None, writer_id: str | None = None) -> Json:
        version = self.states.get(key, _State()).version + 1
        self.states[key] = _State(data, version, writer_id)
        return {"version": version}

    def get_state(self, key: str) -> bytes | None:
        return self.states.get(key, _State()).data

    def create_delivery(self, token: int) -> Json:
        self.attempt = Attempt()
        self.delivery["attempt"] += 1
        fields = {**self.delivery, "receipt": "receipt", "valid_for_ms": VISIBILITY * 1000}
        if key := fields.get("key"):
            fields["token"] = token
        if (state := self.states.get(key or "")) and state.data is not None:
            is_inline = len(state.data) <= MAX_INLINE_STATE_BYTES
            fields["state"] = {
                "version": state.version,
                "size": len(state.data),
                "sha256": hashlib.sha256(state.data).hexdigest(),
                "data": encode_bytes(state.data) if is_inline else None,
                "is_progress": state.writer_id == fields["message_id"],
            }
        return fields

    def call_json(self, request: Request) -> Json:
        fields = request.fields
        match request.path.rpartition("/")[2]:
            case "state":
                return self._write_state(request)
            case "complete":
                return self._complete_task(fields)
            case "ack":
                self.attempt = Attempt("completed")
            case "nack":
                self._return_task(fields)
        return {"results": [{"valid_for_ms": VISIBILITY * 1000}]}

    def call_timed(self, request: Request) -> tuple[Json, float]:
        return self.call_json(request), read_clock()

    def send_in_background(self, request: Request | None) -> None:
        if request:
            self.call_json(request)

    def send_request(self, request: Request, read: Callable[[Any], _T]) -> tuple[_T, float]:
        state = self.states.get(request.fields["key"], _State())
        if state.data is None:
            raise create_error("the key has no state", "NOT_FOUND")
        sha256 = hashlib.sha256(state.data).hexdigest()
        headers = {"Wayline-Sha256": sha256, "Wayline-Version": str(state.version)}
        return read(_MemoryResponse(state.data, headers)), read_clock()

    def _write_state(self, request: Request) -> Json:
        key = request.fields["key"]
        _check_text("key", key, MAX_KEY_BYTES)
        data = b"".join(request.body.read_chunks()) if request.body else None
        if request.fields.get("stage"):
            self._staged_data = data or b""
            return {"staged_state": "staged"}
        state = self.states.get(key, _State())
        version = 0 if state.data is None else state.version
        if request.fields["expected_version"] not in (None, version):
            raise create_error(f"the state has version {version}", "VERSION_MISMATCH")
        return self.store_state(key, data, self.delivery["message_id"])

    def _complete_task(self, fields: Json) -> Json:
        check_messages(fields["follow_ups"])
        for follow_up in fields["follow_ups"]:
            _check_text("queue", follow_up["queue"], MAX_NAME_BYTES)
        key = self.delivery["key"]
        if "state" in fields:
            self.store_state(key, binascii.a2b_base64(fields["state"]))
        elif "staged_state" in fields:
            self.store_state(key, self._staged_data)
        self.attempt = Attempt("completed", list(map(_parse_follow_up, fields["follow_ups"])))
        return {"version": self.states.get(key, _State()).version}

    def _return_task(self, fields: Json) -> None:
        _check_delay(fields["delay_ms"])
        ending: Literal["dead", "retried"] = "dead" if fields["dead_letter"] else "retried"
        self.attempt = Attempt(ending, [], fields["error"] or "", fields["delay_ms"] / 1000)
        if fields["error"]:
            self.delivery["last_error"] = fields["error"]
        if fields["refund_attempt"]:
            self.delivery["uncounted_attempts"] = self.delivery.get("uncounted_attempts", 0) + 1


def _parse_follow_up(fields: Json) -> FollowUp:
    names = "key", "priority", "attributes", "group", "no_group"
    return FollowUp(
        fields["queue"],
        binascii.a2b_base64(fields["body"]),
        delay=fields.get("delay_ms", 0) / 1000,
        **{name: fields[name] for name in names if name in fields},
    )


def check_messages(messages: list[Json]) -> None:
    """Refuses what a server refuses, whatever its data."""
    _check_size("number of messages", len(messages), MAX_BATCH_COUNT)
    group_count = len({message["group"] for message in messages if "group" in message})
    _check_size("number of groups in a request", group_count, MAX_GROUPS_PER_REQUEST)
    _check_size("number of values in a request", _count_values(messages), MAX_VALUE_COUNT)
    byte_count = 0
    for message in messages:
        body = binascii.a2b_base64(message["body"])
        byte_count += _check_size("byte count of a message body", len(body), MAX_MESSAGE_BYTES)
        _check_delay(message.get("delay_ms", 0))
        if "key" in message:
            byte_count += _check_text("key", message["key"], MAX_KEY_BYTES)
        if "group" in message:
            _check_text("group", message["group"], MAX_NAME_BYTES)
            if message.get("no_group"):
                raise create_error("group and no_group are both set", "INVALID_ARGUMENT")
        if message.get("priority", "normal") not in ("low", "normal", "high"):
            raise create_error("priority must be low, normal or high", "INVALID_ARGUMENT")
        attributes = message.get("attributes", {})
        _check_size("number of a message's attributes", len(attributes), MAX_ATTRIBUTE_COUNT)
        if not all(isinstance(value, str) for value in attributes.values()):
            raise create_error("an attribute's value must be a string", "INVALID_ARGUMENT")
        size = sum(
            _check_text("an attribute's name", name, MAX_NAME_BYTES) + len(value.encode())
            for name, value in attributes.items()
        )
        byte_count += _check_size("byte count of the attributes", size, MAX_ATTRIBUTE_BYTES)
    _check_size("byte count of the batch", byte_count, MAX_BATCH_BYTES)


def _count_values(value: object) -> int:
    members = value.values() if isinstance(value, dict) else value if type(value) is list else ()
    return 1 + sum(map(_count_values, members))


def _check_text(name: str, text: object, max_bytes: int) -> int:
    if not text or not isinstance(text, str):
        raise create_error(f"{name} must be a string that is not empty", "INVALID_ARGUMENT")
    return _check_size(f"UTF-8 byte count of {name}", len(text.encode()), max_bytes)


def _check_delay(delay_ms: int) -> None:
    if delay_ms > MAX_DELAY * 1000:
        raise create_error(f"the delay exceeds {MAX_DELAY} s", "INVALID_ARGUMENT")


def _check_size(description: str, size: int, limit: int) -> int:
    if size > limit:
        raise create_error(f"the {description} is {size}; the limit is {limit}", "TOO_LARGE")
    return size
