"""Injects faults into a `Cluster`. Each fault is a context manager that yields its description."""

import json
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

from .cluster import Cluster, Server
from .history import Json
from .proxy import PARTITION_MODES, Proxy

MILD_STORE_FAULTS: Json = {
    "stale_read_fraction": 0.3,
    "read_lag_millis": 3000,
    "list_lag_millis": 5000,
    "delete_lag_millis": 2000,
    "slow_fraction": 0.005,
    "slow_millis": 1000,
    "error_fraction": 0.005,
    "unknown_write_fraction": 0.005,
    "late_write_millis": 10_000,
    "history_millis": 20_000,
}
SEVERE_STORE_FAULTS: list[Json] = [
    {},
    {"stale_read_fraction": 0.9, "not_found_cache_millis": 1000},
    {"stale_read_fraction": 0.5, "unbounded_read_lag": True},
    {"unknown_write_fraction": 0.05, "error_fraction": 0.05},
    {"conflict_fraction": 0.05, "throttle_fraction": 0.1},
    {"read_error_fraction": 0.2, "read_not_found_fraction": 0.2},
]
STORE_OUTAGE: Json = {"outage": True}
# Servers can make little or no progress under these, so they must end before the drain.
TEMPORARY_STORE_FAULTS: list[Json] = [
    {"stale_read_fraction": 1, "unbounded_read_lag": True},
    {"stale_read_fraction": 1, "min_read_lag_millis": 5000, "read_lag_millis": 15_000},
    {"unknown_write_fraction": 0.3, "late_write_millis": 30_000},
    {"error_fraction": 0.3},
    {"slow_fraction": 0.3, "slow_millis": 3500},
    {"read_not_found_fraction": 1, "listings_disabled": True},
    STORE_OUTAGE,
]
CLOCK_OFFSETS_SECONDS = [-31_536_000, -3600, -400, -5, 5, 400, 3600, 31_536_000]


@contextmanager
def restart_servers(servers: list[Server], stop_signal: signal.Signals) -> Iterator[str]:
    with ExitStack() as locks:
        for server in servers:
            locks.enter_context(server.lock)
        for server in servers:
            child = server.get_child()
            child.send_signal(stop_signal)
            child.wait(timeout=60)
        yield ", ".join(server.address for server in servers)
        for server in servers:
            server.start_process()
    for server in servers:
        with server.lock:
            server.wait_until_listening()


@contextmanager
def kill_server(cluster: Cluster, random: Random) -> Iterator[str]:
    with restart_servers([random.choice(cluster.servers)], signal.SIGKILL) as description:
        yield description


@contextmanager
def terminate_server(cluster: Cluster, random: Random) -> Iterator[str]:
    with restart_servers([random.choice(cluster.servers)], signal.SIGTERM) as description:
        yield description


@contextmanager
def kill_all_servers(cluster: Cluster, _: Random) -> Iterator[str]:
    with restart_servers(cluster.servers, signal.SIGKILL) as description:
        yield description


@contextmanager
def freeze_servers(servers: list[Server]) -> Iterator[str]:
    with ExitStack() as stack:
        for server in servers:
            stack.enter_context(server.lock)
            server.get_child().send_signal(signal.SIGSTOP)
            stack.callback(server.get_child().send_signal, signal.SIGCONT)
        yield ", ".join(server.address for server in servers)


@contextmanager
def freeze_server(cluster: Cluster, random: Random) -> Iterator[str]:
    with freeze_servers([random.choice(cluster.servers)]) as description:
        yield description


@contextmanager
def freeze_all_servers(cluster: Cluster, _: Random) -> Iterator[str]:
    with freeze_servers(cluster.servers) as description:
        yield description


@contextmanager
def partition_links(proxies_by_address: dict[str, Proxy], random: Random) -> Iterator[str]:
    mode = random.choice(PARTITION_MODES)
    with ExitStack() as partitions:
        for proxy in proxies_by_address.values():
            partitions.enter_context(proxy.partition_link(mode))
        yield f"{mode}: {list(proxies_by_address)}"


@contextmanager
def partition_peers(cluster: Cluster, random: Random) -> Iterator[str]:
    """Blocks the connections to some servers, or to all, so that each owns every root."""
    servers = random.sample(cluster.servers, random.choice([1, 2, 3, 3]))
    proxies_by_address = {server.address: server.peer_proxy for server in servers}
    with partition_links(proxies_by_address, random) as description:
        yield description


def choose_store_index(cluster: Cluster, random: Random) -> int:
    """With one endpoint it draws no number, so that a seed keeps its sequence of faults."""
    return random.randrange(len(cluster.stores)) if len(cluster.stores) > 1 else 0


@contextmanager
def partition_store(cluster: Cluster, random: Random) -> Iterator[str]:
    servers = random.sample(cluster.servers, random.choice([1, 1, 2, 3]))
    proxies_by_address = {
        f"{server.address} to endpoint {index}": server.store_proxies[index]
        for server in servers
        for index in [choose_store_index(cluster, random)]
    }
    with partition_links(proxies_by_address, random) as description:
        yield description


@contextmanager
def kill_store(cluster: Cluster, random: Random) -> Iterator[str]:
    next_faults = random.choice(SEVERE_STORE_FAULTS)
    store = cluster.stores[choose_store_index(cluster, random)]
    with cluster.store_lock:
        store.get_child()
        store.kill_process()
        yield f"{store.address} restarts with {next_faults}"
        cluster.start_store(store, MILD_STORE_FAULTS | next_faults)


@contextmanager
def apply_store_faults(cluster: Cluster, faults: Json) -> Iterator[str]:
    with cluster.store_lock:
        cluster.set_store_faults(MILD_STORE_FAULTS | faults)
        yield str(faults)
        cluster.set_store_faults(MILD_STORE_FAULTS)


@contextmanager
def degrade_store(cluster: Cluster, random: Random) -> Iterator[str]:
    with apply_store_faults(cluster, random.choice(TEMPORARY_STORE_FAULTS)) as description:
        yield description


@contextmanager
def interrupt_store(cluster: Cluster, _: Random) -> Iterator[str]:
    with apply_store_faults(cluster, STORE_OUTAGE) as description:
        yield description


def restore_backup(cluster: Cluster) -> None:
    with restart_servers(cluster.servers, signal.SIGKILL), cluster.store_lock:
        cluster.set_store_faults(MILD_STORE_FAULTS)
        cluster.replace_bucket_with_backup()


@dataclass(frozen=True)
class FaultPlan:
    faults: list[Callable[[Cluster, Random], AbstractContextManager[str]]]
    durations_seconds: list[float]
    min_gap_seconds: float
    concurrent_count: int

    def exclude_simulator_faults(self) -> "FaultPlan":
        faults = [fault for fault in self.faults if fault not in (degrade_store, interrupt_store)]
        return replace(self, faults=faults)

    def exclude_store_kills(self) -> "FaultPlan":
        return replace(self, faults=[fault for fault in self.faults if fault is not kill_store])


FAULT_PLANS = {
    "mixed": FaultPlan(
        faults=[
            kill_server,
            terminate_server,
            kill_all_servers,
            kill_store,
            *[freeze_server, partition_store] * 2,
            *[partition_peers, degrade_store] * 4,
        ],
        durations_seconds=[0.3, 1, 2, 2, 4, 4, 12],
        min_gap_seconds=1,
        concurrent_count=2,
    ),
    "brief-outages": FaultPlan(
        faults=[interrupt_store],
        durations_seconds=[0.4, 1, 1.6, 2],
        min_gap_seconds=4,
        concurrent_count=1,
    ),
    "brief-pauses": FaultPlan(
        faults=[freeze_all_servers],
        durations_seconds=[1.6, 2, 4],
        min_gap_seconds=4,
        concurrent_count=1,
    ),
}


def inject_faults(
    cluster: Cluster, plan: FaultPlan, seed: int, stop: threading.Event, log_path: Path
) -> None:
    """Runs one fault at a time until `stop` is set. A wall clock jumps before each."""
    random = Random(seed)
    while True:
        for fault in random.sample(plan.faults, len(plan.faults)):
            if stop.wait(random.uniform(plan.min_gap_seconds, 6)):
                return
            random.choice(cluster.servers).set_clock_offset(random.choice(CLOCK_OFFSETS_SECONDS))
            with fault(cluster, random) as description:
                start = time.monotonic()
                stop.wait(random.choice(plan.durations_seconds))
                end = time.monotonic()
            is_store_outage = fault is kill_store and len(cluster.stores) == 1
            entry = {
                "fault": fault.__name__,
                "description": description,
                "start": start,
                "end": end,
                "is_store_outage": is_store_outage,
                "stops_commits": is_store_outage
                or fault in (kill_all_servers, freeze_all_servers)
                or description == str(STORE_OUTAGE),
            }
            with log_path.open("a") as log:
                log.write(json.dumps(entry) + "\n")
