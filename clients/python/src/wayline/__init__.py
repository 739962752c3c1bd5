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
    NotModifiedError,
    OutcomeUnknownError,
    UnavailableError,
    VersionMismatchError,
    WaylineError,
)
from ._group import Group, GroupDescription, GroupQueueCounts, GroupState, GroupStatus
from ._handler_process import HandlerProcessError
from ._lease import Lease, LeaseHandle
from ._limit import Limit
from ._models import (
    AttemptRecord,
    Completion,
    FollowUp,
    KeyInfo,
    KeyPolicy,
    LeaseInfo,
    ListedMessage,
    Message,
    MessageId,
    MessageState,
    NewMessage,
    Priority,
    QueueSettings,
    QueueStatus,
    Refusal,
    State,
    StateInfo,
)
from ._multi_queue_worker import Worker
from ._queue import Queue
from ._retry import PermanentError, RetryPolicy
from ._schedule import Schedule
from ._task import Task

__all__ = [
    "AccessDeniedError",
    "AttemptRecord",
    "Client",
    "Completion",
    "DataCorruptedError",
    "FollowUp",
    "Group",
    "GroupClosedError",
    "GroupDescription",
    "GroupQueueCounts",
    "GroupState",
    "GroupStatus",
    "HandlerProcessError",
    "InvalidRequestError",
    "KeyInfo",
    "KeyPolicy",
    "Lease",
    "LeaseHandle",
    "LeaseHeldError",
    "LeaseInfo",
    "LeaseLostError",
    "Limit",
    "ListedMessage",
    "Message",
    "MessageId",
    "MessageState",
    "NewMessage",
    "NotFoundError",
    "NotModifiedError",
    "OutcomeUnknownError",
    "PermanentError",
    "Priority",
    "Queue",
    "QueueSettings",
    "QueueStatus",
    "Refusal",
    "RetryPolicy",
    "Schedule",
    "State",
    "StateInfo",
    "Task",
    "UnavailableError",
    "VersionMismatchError",
    "WaylineError",
    "Worker",
]
