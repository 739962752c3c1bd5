"""Shared limits, as a client sees them."""

from dataclasses import dataclass

from ._protocol import Json


@dataclass(frozen=True)
class Limit:
    """It has either `max_concurrent` or `rate_per_second`; the other is 0."""

    name: str
    max_concurrent: int
    rate_per_second: float
    burst: int
    queues: tuple[str, ...]
    in_flight_count: int


def parse_limit(fields: Json) -> Limit:
    return Limit(
        name=fields["limit"],
        max_concurrent=fields.get("max_concurrent", 0),
        rate_per_second=fields.get("rate_per_second", 0),
        burst=fields.get("burst", 0),
        queues=tuple(fields.get("queues", ())),
        in_flight_count=fields.get("in_flight_count", 0),
    )
