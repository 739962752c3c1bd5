"""The record of what clients sent and received. Times are seconds on one monotonic clock."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

Json = dict[str, Any]
Item = TypeVar("Item")
GroupKey = TypeVar("GroupKey", bound=Hashable)

# NOT_CONNECTED and NO_REPLY are the client's own codes.
NOT_APPLIED_CODES = {"UNAVAILABLE", "OVERLOADED", "NOT_CONNECTED"}
UNKNOWN_CODES = {"OUTCOME_UNKNOWN", "NO_REPLY"}


@dataclass(frozen=True, slots=True)
class Attempt:
    """One HTTP exchange. Bytes appear as their first line (`label`) and their `sha256`."""

    call_id: int
    operation: str
    endpoint: str
    start: float
    end: float
    request: Json
    http_status: int
    code: str
    response: Json

    @property
    def is_settled(self) -> bool:
        return self.code not in NOT_APPLIED_CODES and self.code not in UNKNOWN_CODES


@dataclass(eq=False)
class Call:
    """A request with its retries and replays, in the order of sending."""

    attempts: list[Attempt]

    @cached_property
    def result(self) -> Attempt:
        """The first settled attempt, or else the last attempt."""
        return next((each for each in self.attempts if each.is_settled), self.attempts[-1])

    @property
    def operation(self) -> str:
        return self.result.operation

    @property
    def request(self) -> Json:
        return self.result.request

    @property
    def start(self) -> float:
        return self.attempts[0].start

    @property
    def end(self) -> float:
        return self.result.end if self.result.is_settled else math.inf

    @property
    def is_applied(self) -> bool:
        return self.result.code == "OK"

    @property
    def may_be_applied(self) -> bool:
        if self.result.is_settled:
            return self.is_applied
        return any(attempt.code in UNKNOWN_CODES for attempt in self.attempts)

    @property
    def successes(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts if attempt.code == "OK"]


def group_by(
    items: Iterable[Item], get_key: Callable[[Item], GroupKey]
) -> defaultdict[GroupKey, list[Item]]:
    groups: defaultdict[GroupKey, list[Item]] = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def group_calls(attempts: Iterable[Attempt]) -> list[Call]:
    ordered = sorted(attempts, key=lambda attempt: attempt.start)
    return [Call(group) for group in group_by(ordered, lambda attempt: attempt.call_id).values()]


def read_json_lines(path: Path) -> list[Json]:
    with path.open() as lines:
        return [json.loads(line) for line in lines]
