"""Client for Wayline: exclusive leases, versioned state and work queues."""

from ._client import Client
from ._errors import (
    AccessDeniedError,
    DataCorruptedError,
    GroupClosedError,
    InvalidRequestError,
    LeaseHeldError,
    LeaseLostError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
    VersionMismatchError,
    WaylineError,
)
from ._group import Group, GroupStatus
from ._lease import Lease, LeaseHandle
from ._models import (
    Completion,
    FollowUp,
    LeaseInfo,
    ListedMessage,
    Message,
    MessageState,
    NewMessage,
    Priority,
    QueueSettings,
    QueueStatus,
    Refusal,
    State,
    StateInfo,
)
from ._queue import Queue
from ._task import Task

__all__ = [
    "AccessDeniedError",
    "Client",
    "Completion",
    "DataCorruptedError",
    "FollowUp",
    "Group",
    "GroupClosedError",
    "GroupStatus",
    "InvalidRequestError",
    "Lease",
    "LeaseHandle",
    "LeaseHeldError",
    "LeaseInfo",
    "LeaseLostError",
    "ListedMessage",
    "Message",
    "MessageState",
    "NewMessage",
    "NotFoundError",
    "OutcomeUnknownError",
    "Priority",
    "Queue",
    "QueueSettings",
    "QueueStatus",
    "Refusal",
    "State",
    "StateInfo",
    "Task",
    "UnavailableError",
    "VersionMismatchError",
    "WaylineError",
]
