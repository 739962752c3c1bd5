"""The asyncio client. Its values and exceptions are those of `wayline`."""

from ._client import Client, Group, Queue
from ._lease import Lease, Task

__all__ = ["Client", "Group", "Lease", "Queue", "Task"]
