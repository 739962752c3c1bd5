"""Generated request IDs. Their cluster time lets a server refuse one that arrives too late."""

import math
import re
import secrets

from ._clock import read_clock

_MAX_EXTRAPOLATION = 60.0
_PINNED_ID = re.compile(r"wl1-[0-9a-f]{16}-[0-9a-f]{32}-p([0-9]{1,9})")


class ClusterClock:
    """The cluster time, extrapolated from one sample. It has no lock for `fork` to copy."""

    def __init__(self) -> None:
        self._offset_and_expiry = (0.0, -math.inf)

    def record_sample(self, time_ms: int, sent_at: float) -> None:
        # Counted from the reply, the estimate is never ahead. The expiry bounds how far it lags.
        self._offset_and_expiry = (time_ms / 1000 - read_clock(), sent_at + _MAX_EXTRAPOLATION)

    def estimate_time_ms(self) -> int | None:
        """Returns None if there is no recent sample."""
        offset, expires_at = self._offset_and_expiry
        now = read_clock()
        return round((now + offset) * 1000) if now < expires_at else None


def generate_request_id(time_ms: int, partition_count: int | None) -> str:
    """An enqueue's ID has its `partition_count`, so that the application's repeat keeps it."""
    suffix = f"-p{partition_count}" if partition_count else ""
    return f"wl1-{time_ms:016x}-{secrets.token_hex(16)}{suffix}"


def is_generated_id(request_id: str) -> bool:
    return request_id.startswith("wl1-")


def parse_partition_count(request_id: str) -> int | None:
    match = _PINNED_ID.fullmatch(request_id)
    return int(match[1]) if match else None


class PartitionCounts:
    """The last `partition_count` that each queue reported, by the path of its enqueue."""

    _MAX_QUEUE_COUNT = 4096

    def __init__(self) -> None:
        self._counts: dict[str, int] = {}

    def get_count(self, path: str) -> int:
        return self._counts.get(path, 1)

    def record_count(self, path: str, partition_count: int) -> None:
        if len(self._counts) >= self._MAX_QUEUE_COUNT:
            self._counts.clear()
        self._counts[path] = partition_count
