"""Limits of the public interface and conversions to its JSON mapping."""

import binascii
import math
from typing import Any

from ._clock import read_clock
from ._errors import create_error

Json = dict[str, Any]

CLOCK_DRIFT_MARGIN = 0.02
DEDUPLICATION_WINDOW = 300.0
DEFAULT_RESUME_TIMEOUT = 300.0
DEFAULT_TTL = 30.0
MAX_ATTRIBUTE_BYTES = 16 << 10
MAX_ATTRIBUTE_COUNT = 32
MAX_BATCH_BYTES = 8 << 20
MAX_BATCH_COUNT = 10_000
MAX_DELAY = 14 * 24 * 3600
MAX_ERROR_BYTES = 4096
MAX_FRAME_BYTES = 32 << 20
MAX_GROUP_PAGE_SIZE = 1000
MAX_GROUPS_PER_REQUEST = 100
MAX_INLINE_STATE_BYTES = 64 << 10
MAX_KEY_BYTES = 1024
MAX_KEY_PAGE_SIZE = 1000
MAX_MESSAGE_BYTES = 1 << 20
MAX_MESSAGE_PAGE_SIZE = 1000
MAX_NAME_BYTES = 256
MAX_STATE_BYTES = 1 << 30
MAX_VALUE_COUNT = 200_000

# Below the server's limit of 60 s, because a frozen server is noticed only when a poll ends.
MAX_POLL_DURATION = 10.0
MAX_ACK_WAIT = 1.0


def encode_duration(name: str, seconds: float) -> int:
    """Converts the argument `name` to milliseconds."""
    if not 0 <= seconds < math.inf:
        raise ValueError(f"{name} must be a finite, non-negative number of seconds, not {seconds}")
    return math.ceil(round(seconds * 1000, 6))


def encode_ttl(name: str, seconds: float) -> int:
    """Like `encode_duration`, but refuses 0, which a server would replace with its default."""
    if seconds == 0:
        raise ValueError(f"{name} must be a positive number of seconds, not 0")
    return encode_duration(name, seconds)


def encode_bytes(data: bytes) -> str:
    return binascii.b2a_base64(data, newline=False).decode("ascii")


def encode_nack(delay: float, error: str, refund_attempt: bool, dead_letter: bool = False) -> Json:
    """Omits the fields that have their defaults, because earlier servers refuse unknown ones."""
    return {
        "delay_ms": encode_duration("delay", delay),
        "error": error.encode(errors="replace")[:MAX_ERROR_BYTES].decode(errors="ignore") or None,
        "refund_attempt": refund_attempt or None,
        "dead_letter": dead_letter or None,
    }


def compute_wait_deadline(wait: float | None) -> float:
    """Returns the monotonic time at which a wait of `wait` seconds ends. None never ends."""
    if wait is None:
        return math.inf
    return read_clock() + encode_duration("wait", wait) / 1000


def compute_wait_ms(deadline: float) -> int:
    """Returns `wait_ms` for the next poll of a wait that ends at `deadline`."""
    return math.ceil(1000 * min(max(deadline - read_clock(), 0), MAX_POLL_DURATION))


def compute_expiry(sent_at: float, grant: Json) -> float:
    """Returns the monotonic time until which `grant`, requested at `sent_at`, can be relied on."""
    return sent_at + int(grant.get("valid_for_ms", 0)) / 1000 * (1 - CLOCK_DRIFT_MARGIN)


def get_single_result(response: Json) -> Json:
    """Unwraps a response for one receipt, and raises its error. Returns any other unchanged."""
    result: Json = response["results"][0] if "results" in response else response
    if failure := result.get("error"):
        raise create_error(failure["message"], failure["code"])
    return result
