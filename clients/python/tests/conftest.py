import contextlib
import os
import time

import pytest
from dev_cluster import start_dev_cluster
from fake_cluster import FakeCluster
from support import wait_for_call_threads

import wayline


@pytest.fixture(autouse=True)
def end_background_calls():
    """A refund outlasts its client and servers, and would advance a later test's virtual clock."""
    yield
    for caller in list(wayline._caller._all_callers):
        caller.close()
        caller._endpoints = []  # The next attempt raises ValueError.
    wait_for_call_threads()


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch):
    for name in [name for name in os.environ if name.startswith("WAYLINE_")]:
        monkeypatch.delenv(name)


@pytest.fixture(autouse=True, scope="session")
def shorten_backup_idle_timeout():
    """Each fake cluster has other endpoints, and so another backup process."""
    wayline._lease_backup._IDLE_TIMEOUT = 1


@pytest.fixture
def suspend_machine(monkeypatch):
    """Returns a function that advances CLOCK_BOOTTIME, and not `time.monotonic`."""

    def advance_boot_time(seconds):
        read_clock = time.clock_gettime
        monkeypatch.setattr(
            time,
            "clock_gettime",
            lambda clock_id: read_clock(clock_id) + seconds * (clock_id == time.CLOCK_BOOTTIME),
        )

    return advance_boot_time


@pytest.fixture
def fake():
    with contextlib.closing(FakeCluster(server_count=2)) as cluster:
        yield cluster


@pytest.fixture
def fake_client(fake):
    with wayline.Client(fake.endpoints) as client:
        yield client


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with start_dev_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with wayline.Client(cluster.endpoints, timeout=120) as client:
        yield client
