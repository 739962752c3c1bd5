"""The asyncio client. Its values and exceptions are those of `wayline`."""

from ._client import Client, Queue
from ._lease import Lease, Task

__all__ = ["Client", "Lease", "Queue", "Task"]
