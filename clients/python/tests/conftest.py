import contextlib
import os

import pytest
from fake_cluster import FakeCluster

import wayline


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch):
    for name in [name for name in os.environ if name.startswith("WAYLINE_")]:
        monkeypatch.delenv(name)


@pytest.fixture
def fake():
    with contextlib.closing(FakeCluster(server_count=2)) as cluster:
        yield cluster


@pytest.fixture
def fake_client(fake):
    with wayline.Client(fake.endpoints) as client:
        yield client
