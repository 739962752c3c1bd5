"""Groups: sets of messages that end as a whole."""

import urllib.parse
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

from ._caller import Caller, Request
from ._models import FollowUp, encode_message


@dataclass(frozen=True)
class GroupStatus:
    """`removed_count` has the messages that were deleted, purged or cancelled.

    `reason` says why the group has failed or was cancelled, or why an open or closed one will fail.
    """

    state: Literal["open", "closed", "finished", "failed", "cancelled"]
    pending_count: int
    done_count: int
    dead_count: int
    removed_count: int
    skipped_count: int = 0
    reason: str = ""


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

    def close(self) -> GroupStatus:
        """Afterwards the group accepts only the follow-ups of its own tasks."""
        return self._send_request(Request("POST", f"{self._path}/close"))

    def cancel(self) -> GroupStatus:
        """Afterwards no message of the group is delivered, and groups that wait for it fail.

        Raises `GroupClosedError` if the group has finished.
        """
        return self._send_request(Request("POST", f"{self._path}/cancel"))

    def _send_request(self, request: Request) -> GroupStatus:
        fields = self._caller.call_json(request)
        return GroupStatus(
            state=fields["state"],
            pending_count=int(fields.get("pending_count", 0)),
            done_count=int(fields.get("done_count", 0)),
            dead_count=int(fields.get("dead_count", 0)),
            removed_count=int(fields.get("removed_count", 0)),
            skipped_count=int(fields.get("skipped_count", 0)),
            reason=fields.get("reason", ""),
        )
