"""Schedules, as a client sees them."""

import binascii
from dataclasses import dataclass, field
from datetime import datetime, timezone

from ._protocol import Json


@dataclass(frozen=True)
class Schedule:
    """`next_time` is the first occurrence that has not been enqueued."""

    name: str
    cron: str
    time_zone: str
    queue: str
    key: str
    body: bytes = field(repr=False)
    next_time: datetime
    last_time: datetime | None


def parse_time(time_ms: int | str) -> datetime:
    return datetime.fromtimestamp(int(time_ms) / 1000, timezone.utc)


def parse_schedule(fields: Json) -> Schedule:
    return Schedule(
        name=fields["schedule"],
        cron=fields["cron"],
        time_zone=fields["time_zone"],
        queue=fields["queue"],
        key=fields.get("key", ""),
        body=binascii.a2b_base64(fields.get("body", "")),
        next_time=parse_time(fields["next_time_ms"]),
        last_time=parse_time(time_ms) if (time_ms := int(fields.get("last_time_ms", 0))) else None,
    )
