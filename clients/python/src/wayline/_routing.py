"""Sends a busy consumer's calls to the owner of its partition, which saves them a forward.

The Java library's `HintRouter` has the same rules. See journal/decisions/owner-routing.md.
"""

import hashlib
import math
import threading
from dataclasses import dataclass

from ._clock import read_clock
from ._protocol import Json
from ._transport import FAILURE_COOLDOWN, Endpoint

# A frozen server shows only when a poll ends, and all consumers of a partition wait on its owner.
MAX_ROUTED_WAIT = 1.0

_ROUTED_OPERATIONS = ("dequeue", "ack", "complete")
# A consumer is busy from about one delivery a second, which repays a handshake within seconds.
_DECAY_DURATION = 10.0
_MIN_DELIVERY_COUNT = 10
_MAX_QUEUE_COUNT = 16
_IDLE_TIMEOUT = 10.0


@dataclass
class _Route:
    """The last response about a queue. `owner_id` is 0 if `endpoint` is the owner."""

    endpoint: Endpoint
    owner_id: int
    delivery_count: float
    recorded_at: float

    def count_deliveries(self, now: float) -> float:
        return self.delivery_count * math.exp((self.recorded_at - now) / _DECAY_DURATION)


class _ThreadRoutes(threading.local):
    """The consumers of different threads wait at different partitions."""

    def __init__(self) -> None:
        self.by_queue: dict[str, _Route] = {}


class HintRouter:
    """Follows the `owner_hint` of responses, among the configured endpoints."""

    def __init__(self, endpoints: list[Endpoint]) -> None:
        self._endpoints = endpoints
        self._routes = _ThreadRoutes()
        # Until a server has named itself, its endpoint is taken for its advertised address.
        self._server_ids = {
            endpoint: _compute_server_id(endpoint.address) for endpoint in endpoints
        }
        self._identified_endpoints: set[Endpoint] = set()
        self._routed_at: dict[Endpoint, float] = {}

    def select_endpoint(self, path: str) -> Endpoint | None:
        """Returns the endpoint for a first attempt, or None if any will do."""
        queue_path, _, operation = path.rpartition("/")
        route = self._routes.by_queue.get(queue_path) if operation in _ROUTED_OPERATIONS else None
        now = read_clock()
        if route is None or route.count_deliveries(now) < _MIN_DELIVERY_COUNT:
            return None
        endpoint = self._find_owner(route.owner_id, now) if route.owner_id else route.endpoint
        if endpoint is None or not _is_healthy(endpoint, now):
            return None
        self._routed_at[endpoint] = now
        return endpoint

    def record_response(self, path: str, endpoint: Endpoint, response: Json) -> None:
        queue_path, _, operation = path.rpartition("/")
        dequeued = response if operation == "dequeue" else response.get("next")
        if operation not in _ROUTED_OPERATIONS or dequeued is None:
            return
        if hint := dequeued.get("owner_hint", {}):
            self._server_ids[endpoint] = int(hint["server_id"])
            self._identified_endpoints.add(endpoint)
        now = read_clock()
        routes = self._routes.by_queue
        count = previous.count_deliveries(now) if (previous := routes.pop(queue_path, None)) else 0
        if dequeued.get("messages"):
            count = min(count + 1, 2 * _MIN_DELIVERY_COUNT)
        elif operation == "dequeue" and "hint_partition" not in dequeued:
            count /= 2  # Each short poll that ends empty costs a store write.
        routes[queue_path] = _Route(endpoint, int(hint.get("owner_id", 0)), count, now)
        if len(routes) > _MAX_QUEUE_COUNT:
            del routes[next(iter(routes))]

    def close_unused(self, preferred: Endpoint) -> None:
        """Closes the idle connections to former owners, which count toward the servers' limits."""
        for endpoint, routed_at in self._routed_at.copy().items():
            if read_clock() - routed_at >= _IDLE_TIMEOUT:
                self._routed_at.pop(endpoint, None)
                if endpoint is not preferred:
                    endpoint.close()

    def _find_owner(self, owner_id: int, now: float) -> Endpoint | None:
        """Without a match, returns an endpoint whose response will tell which server it is."""
        for endpoint in self._endpoints:
            if self._server_ids[endpoint] == owner_id:
                return endpoint
        for endpoint in self._endpoints:
            if endpoint not in self._identified_endpoints and _is_healthy(endpoint, now):
                return endpoint
        return None


def _is_healthy(endpoint: Endpoint, now: float) -> bool:
    return now - endpoint.failed_at >= FAILURE_COOLDOWN


def _compute_server_id(address: str) -> int:
    return int.from_bytes(hashlib.sha256(address.encode()).digest()[:8], "big")
