"""Runs the nightly pipeline as its README does, and under faults."""

import contextlib
import json
import runpy
import signal
import subprocess
import sys

import pytest
from dev_cluster import create_environment, start_dev_cluster
from support import REPOSITORY, wait_until

import wayline

SCRIPT = REPOSITORY / "clients/examples/nightly.py"
EXAMPLE = runpy.run_path(str(SCRIPT))
DATE = "2024-01-01"
TASK_COUNT = len(EXAMPLE["REGIONS"]) * (1 + len(EXAMPLE["BATCH_OFFSETS"]))


def compute_expected_report():
    orders = [
        order for region in EXAMPLE["REGIONS"] for order in EXAMPLE["query_orders"](DATE, region)
    ]
    revenue = {
        product: sum(quantity * price for name, quantity, price in orders if name == product)
        for product in EXAMPLE["PRODUCTS"]
    }
    return {"order_count": len(orders), "revenue": revenue}


@contextlib.contextmanager
def start_example(cluster, role, output=subprocess.PIPE, flags=()):
    environment = create_environment(
        WAYLINE_ENDPOINTS=",".join(cluster.endpoints),
        PYTHONPATH=str(REPOSITORY / "clients/python/src"),
    )
    command = [sys.executable, SCRIPT, role, f"--date={DATE}", *flags]
    with subprocess.Popen(command, env=environment, stdout=output, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def read_report(scheduler):
    output, _ = scheduler.communicate(timeout=240)
    assert scheduler.returncode == 0
    return json.loads(output.splitlines()[-1])


def test_one_command_prints_the_report(cluster):
    with start_example(cluster, "all") as process:
        assert read_report(process) == compute_expected_report()


@pytest.mark.parametrize("layout", ["objects", "packed"])
def test_report_is_exact_while_workers_and_servers_are_killed(tmp_path, layout):
    flags = [f"--layout={layout}", "--store-faults", "--store-profile=s3-standard"]
    worker_log = tmp_path / "workers.log"
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_dev_cluster(tmp_path / "cluster", *flags))
        client = stack.enter_context(wayline.Client(cluster.endpoints, timeout=120))
        output = stack.enter_context(worker_log.open("a"))
        schedulers = [stack.enter_context(start_example(cluster, "schedule")) for _ in range(2)]
        # The two backfills each start the same run again.
        EXAMPLE["start_run"](client, DATE)
        group = client.get_group(f"sales/{DATE}")

        for endpoint in [None, *cluster.endpoints[:2]]:
            min_count = group.get_status().done_count + len(EXAMPLE["REGIONS"]) + 1
            with start_example(cluster, "work", output) as worker:
                wait_until(lambda count=min_count: group.get_status().done_count >= count, 120)
                assert worker.poll() is None
                if endpoint:
                    cluster.signal_server(endpoint, signal.SIGKILL)
        assert group.get_status().state == "closed"
        for _ in range(3):
            stack.enter_context(start_example(cluster, "work", output))

        for scheduler in schedulers:
            assert read_report(scheduler) == compute_expected_report()
        # A start after the end adds nothing either.
        EXAMPLE["start_run"](client, DATE)
        assert group.get_status() == wayline.GroupStatus("finished", 0, TASK_COUNT, 0, 0)
        assert not client.get_queue("sales/report").list_messages(key=f"sales/{DATE}/report")
        assert client.read_state(f"sales/{DATE}/report").version == 1
        assert "resumes at order" in worker_log.read_text()


@pytest.mark.parametrize("layout", ["objects", "packed"])
def test_poison_task_is_found_and_redriven_while_servers_are_killed(tmp_path, layout):
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_dev_cluster(tmp_path, f"--layout={layout}"))
        client = stack.enter_context(wayline.Client(cluster.endpoints, timeout=120))
        scheduler = stack.enter_context(start_example(cluster, "schedule"))
        queue = client.get_queue("sales/extract")
        with start_example(cluster, "work", subprocess.DEVNULL, ["--failing-region=west"]) as old:
            line = next(line for line in scheduler.stdout if "dead letter" in line)
            assert f"sales/{DATE}/west" in line
            assert f":{old.pid}: " in line
            assert "unknown column" in line
            queue.pause("west has a new column")
            cluster.signal_server(cluster.endpoints[0], signal.SIGKILL)
            (run,) = client.list_groups(f"sales/{DATE}", state="closed")
            client.get_group(run.name).redrive()
            cluster.signal_server(cluster.endpoints[1], signal.SIGKILL)
            wait_until(lambda: queue.list_messages(key=f"sales/{DATE}/west"), 120)

        stack.enter_context(start_example(cluster, "work", subprocess.DEVNULL))
        queue.resume()

        assert read_report(scheduler) == compute_expected_report()
