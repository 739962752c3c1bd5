"""Groups: sets of messages that end as a whole."""

import urllib.parse
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Literal

from ._caller import Caller, Request
from ._models import FollowUp, ListedMessage, encode_message, parse_listed_message
from ._protocol import MAX_GROUP_PAGE_SIZE, Json, encode_duration

GroupState = Literal["open", "closed", "finished", "failed", "cancelled"]

_COUNT_NAMES = ["pending_count", "done_count", "dead_count", "removed_count", "skipped_count"]


@dataclass(frozen=True)
class GroupStatus:
    """`removed_count` has the messages that were deleted, purged or cancelled.

    `reason` says why the group has failed or was cancelled, or why an open or closed one will fail.
    """

    state: GroupState
    pending_count: int
    done_count: int
    dead_count: int
    removed_count: int
    skipped_count: int = 0
    reason: str = ""


@dataclass(frozen=True)
class GroupQueueCounts:
    """The part of a group's counts that is in one queue."""

    pending_count: int
    done_count: int
    dead_count: int
    removed_count: int
    skipped_count: int


@dataclass(frozen=True)
class GroupDescription:
    """The times are Unix times. Only `Group.describe` fills the last three fields.

    `awaited_groups` are the earlier stages that have not ended. `awaited_messages` are up to 20 of
    the group's messages, dead letters first, without their contents.
    """

    name: str
    status: GroupStatus
    created_time: float | None
    closed_time: float | None
    ended_time: float | None
    age: float | None
    queues: Mapping[str, GroupQueueCounts]
    awaited_groups: tuple[str, ...]
    awaited_messages: tuple[ListedMessage, ...]


class Group:
    """A message joins it with `group=name`, in any queue. Get one from `Client.get_group`."""

    def __init__(self, caller: Caller, name: str) -> None:
        if not name:
            raise ValueError("the group name must not be empty")
        self.name = name
        self._caller = caller
        self._path = f"/v1/groups/{urllib.parse.quote(name, safe='')}"

    def create(
        self,
        follow_ups: Iterable[FollowUp] = (),
        *,
        failure_follow_ups: Iterable[FollowUp] = (),
        cancel_follow_ups: Iterable[FollowUp] = (),
    ) -> GroupStatus:
        """Creates the group. A repeat with the same follow-ups only returns its status.

        One of the lists is enqueued, exactly once: `follow_ups` when the group is closed and each
        of its messages is done or skipped, and the others if it fails or is cancelled. Those get
        the attributes `wayline.group`, `wayline.state` and `wayline.reason`.
        """
        lists = {
            "follow_ups": list(map(encode_message, follow_ups)),
            "failure_follow_ups": list(map(encode_message, failure_follow_ups)),
            "cancel_follow_ups": list(map(encode_message, cancel_follow_ups)),
        }
        # A server of 0.4.0 refuses a field that it does not know, even an empty one.
        fields = {name: messages for name, messages in lists.items() if messages}
        return self._send_request(Request("PUT", self._path, fields))

    def get_status(self) -> GroupStatus:
        return self._send_request(Request("GET", self._path))

    def describe(self) -> GroupDescription:
        """Returns the status, the times, each queue's counts, and what the group waits for."""
        request = Request("GET", f"{self._path}/description")
        return _parse_description(self._caller.call_json(request))

    def redrive(self) -> GroupStatus:
        """Makes the dead letters ready again, in all queues. The status counts them as pending."""
        return self._send_request(Request("POST", f"{self._path}/redrive"))

    def close(self) -> GroupStatus:
        """Afterwards the group accepts only the follow-ups of its own tasks."""
        return self._send_request(Request("POST", f"{self._path}/close"))

    def cancel(self) -> GroupStatus:
        """Afterwards no message of the group is delivered, and groups that wait for it fail.

        Raises `GroupClosedError` if the group has finished.
        """
        return self._send_request(Request("POST", f"{self._path}/cancel"))

    def _send_request(self, request: Request) -> GroupStatus:
        return _parse_status(self._caller.call_json(request))


def list_group_pages(
    caller: Caller,
    prefix: str,
    state: GroupState | Iterable[GroupState] | None,
    older_than: float | None,
    newer_than: float | None,
) -> Iterator[list[GroupDescription]]:
    fields: Json = {"prefix": prefix, "page_size": MAX_GROUP_PAGE_SIZE}
    if state is not None:
        fields["state"] = state if isinstance(state, str) else ",".join(state)
        if not fields["state"]:
            raise ValueError("state must not be empty: pass None for every state")
    if older_than is not None:
        fields["min_age_ms"] = encode_duration("older_than", older_than)
    if newer_than is not None:
        fields["max_age_ms"] = encode_duration("newer_than", newer_than)
    while True:
        page = caller.call_json(Request("GET", "/v1/groups", fields))
        yield [_parse_description(group) for group in page.get("groups", ())]
        if not page.get("next_page_token"):
            return
        fields["page_token"] = page["next_page_token"]


def _parse_counts(fields: Json) -> dict[str, int]:
    return {name: int(fields.get(name, 0)) for name in _COUNT_NAMES}


def _parse_status(fields: Json) -> GroupStatus:
    return GroupStatus(fields["state"], reason=fields.get("reason", ""), **_parse_counts(fields))


def _parse_description(fields: Json) -> GroupDescription:
    def parse_seconds(name: str) -> float | None:
        return int(fields[name]) / 1000 if name in fields else None

    return GroupDescription(
        name=fields["status"]["group"],
        status=_parse_status(fields["status"]),
        created_time=parse_seconds("created_time_ms"),
        closed_time=parse_seconds("closed_time_ms"),
        ended_time=parse_seconds("ended_time_ms"),
        age=parse_seconds("age_ms"),
        queues={
            counts["queue"]: GroupQueueCounts(**_parse_counts(counts))
            for counts in fields.get("queues", ())
        },
        awaited_groups=tuple(fields.get("awaited_groups", ())),
        awaited_messages=tuple(map(parse_listed_message, fields.get("awaited_messages", ()))),
    )
