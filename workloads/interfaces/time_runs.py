"""Times the operations on runs through each interface, on the S3 Standard profile.

Java (gRPC) and HTTP time one request, so a listing's first page. Python and the CLI follow the
pages until they have 100 results or all, and `group list` prints every group. The times of curl
and the CLI include their start-up.
"""

import contextlib
import datetime
import itertools
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import wayline
from dev_cluster import LAUNCHER, REPOSITORY, create_environment, start_dev_cluster

ROUND_COUNT = 3
BATCH_SIZE = 1000
MAX_LIMIT_COUNT = 256
MAX_SCHEDULE_COUNT = 1000


def list_operations(client):
    """Returns each operation's label, request, HTTP route, Python call and CLI arguments."""
    queue = client.get_queue("tasks")

    def take_groups(**filters):
        return lambda: list(itertools.islice(client.list_groups(**filters), 100))

    return [
        ("list groups", "list_groups {}", "GET groups", take_groups(), "group list"),
        (
            "list groups, none match",
            "list_groups {state: 'failed'}",
            "GET groups?state=failed",
            take_groups(state="failed"),
            "group list --state failed",
        ),
        (
            "describe group",
            "describe_group {group: 'large'}",
            "GET groups/large/description",
            client.get_group("large").describe,
            "group describe large",
        ),
        (
            "messages of a small group",
            "list_messages {queue: 'tasks' group: 'small'}",
            "GET queues/tasks/messages?group=small",
            lambda: check_count(queue.list_messages(group="small"), 1),
            "queue messages tasks --group small",
        ),
        (
            "messages of a key",
            "list_messages {queue: 'tasks' key: 'last'}",
            "GET queues/tasks/messages?key=last",
            lambda: check_count(queue.list_messages(key="last"), 1),
            "queue messages tasks --key last",
        ),
        (
            "pause",
            "pause_queue {queue: 'tasks' reason: 'x'}",
            "POST queues/tasks/pause?reason=x",
            lambda: queue.pause("x"),
            "queue pause tasks --reason x",
        ),
        (
            "resume",
            "resume_queue {queue: 'tasks'}",
            "POST queues/tasks/resume",
            queue.resume,
            "queue resume tasks",
        ),
        (
            "redrive group",
            "redrive_group {group: 'large'}",
            "POST groups/large/redrive",
            client.get_group("large").redrive,
            "group redrive large",
        ),
        (
            "put limit",
            "put_limit {limit: '0' max_concurrent: 1}",
            "PUT limits?limit=0&max_concurrent=2",
            lambda: client.put_limit("0", max_concurrent=3),
            "limit put 0 --max-concurrent 4",
        ),
        ("list limits", "list_limits {}", "GET limits", client.list_limits, "limit list"),
        (
            "put schedule",
            "put_schedule {schedule: '0' cron: '0 1 * * *' time_zone: 'UTC' queue: 'q' key: 'k'}",
            "PUT schedules?schedule=0&cron=0+2+*+*+*&time_zone=UTC&queue=q&key=k",
            lambda: put_schedule(client, "0"),
            "schedule put 0 --cron '0 4 * * *' --time-zone UTC --queue q",
        ),
        (
            "list schedules",
            "list_schedules {}",
            "GET schedules",
            client.list_schedules,
            "schedule list",
        ),
        (
            "backfill a year",
            "backfill_schedule {schedule: '0' first_date: '2024-01-01' last_date: '2024-12-31'}",
            "POST schedules/backfill?schedule=0&first_date=2024-01-01&last_date=2024-12-31",
            lambda: client.backfill_schedule(
                "0", datetime.date(2024, 1, 1), datetime.date(2024, 12, 31)
            ),
            "schedule backfill 0 --first-date 2024-01-01 --last-date 2024-12-31",
        ),
        (
            "cluster status",
            "get_cluster_status {}",
            "GET cluster",
            client.get_cluster_status,
            "cluster status",
        ),
    ]


def check_count(items, expected_count):
    if len(items) != expected_count:
        raise RuntimeError(f"the result has {len(items)} items, not {expected_count}")


def create_messages(client, count):
    """Gives the group `large` that many ready tasks, and as many dead letters."""
    tasks, dead = client.get_queue("tasks"), client.get_queue("dead")
    dead.configure(max_attempts=1)
    client.get_group("large").create()
    client.get_group("small").create()
    for start in range(0, count, BATCH_SIZE):
        keys = map(str, range(start, min(count, start + BATCH_SIZE)))
        tasks.enqueue_batch(wayline.NewMessage(b"x" * 200, key=key, group="large") for key in keys)
    tasks.enqueue(b"", key="last", group="small")
    for start in range(0, count, 10 * BATCH_SIZE):
        batch = [wayline.NewMessage(b"x" * 200, group="large")] * min(
            count - start, 10 * BATCH_SIZE
        )
        dead.enqueue_batch(batch)
    while messages := dead.dequeue(10 * BATCH_SIZE, wait=1):
        dead.nack(messages, error="invalid row")


def put_schedule(client, name):
    client.put_schedule(name, cron="0 3 * * *", time_zone="UTC", queue="q")


def create_limits_and_schedules(client, count):
    """Creates `count` of each, or as many as a bucket can have."""
    with ThreadPoolExecutor(50) as threads:
        names = [str(index) for index in range(min(count, MAX_SCHEDULE_COUNT))]
        list(threads.map(lambda name: put_schedule(client, name), names))
        names = names[:MAX_LIMIT_COUNT]
        list(threads.map(lambda name: client.put_limit(name, max_concurrent=9), names))


def measure_seconds(call):
    started_at = time.perf_counter()
    call()
    return time.perf_counter() - started_at


def time_operations(endpoints, client, java):
    environment = create_environment(WAYLINE_ENDPOINTS=",".join(endpoints))

    def run_command(*command):
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)

    def time_interfaces(request, route, call, arguments):
        method, path = route.split()
        url = f"http://{endpoints[0]}/v1/{path}"
        curl = ["curl", "--silent", "--fail", "--noproxy", "*", "-X", method, url]
        return [
            send_line(java, request),
            measure_seconds(lambda: run_command(*curl)),
            measure_seconds(call),
            measure_seconds(lambda: run_command(LAUNCHER, *shlex.split(arguments))),
        ]

    for label, *operation in list_operations(client):
        started_at = time.perf_counter()
        if label == "redrive group":
            client.get_group("large").redrive()
            while client.get_queue("dead").get_status().dead_count:
                time.sleep(0.1)
            print(
                f"| all dead letters are ready after | {time.perf_counter() - started_at:.1f} s |"
            )
        rounds = [time_interfaces(*operation) for _ in range(ROUND_COUNT)]
        cells = (
            f"{statistics.median(times) * 1000:.0f} ({max(times) * 1000:.0f})"
            for times in zip(*rounds, strict=True)
        )
        print(f"| {label} | {' | '.join(cells)} |", flush=True)


def send_line(java, line):
    print(line, file=java.stdin, flush=True)
    return float(java.stdout.readline())


def main():
    layout, count = sys.argv[1], int(sys.argv[2])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        flags = [f"--layout={layout}", "--store-profile=s3-standard"]
        endpoints = stack.enter_context(start_dev_cluster(directory, *flags)).endpoints
        client = stack.enter_context(wayline.Client(endpoints, timeout=120))
        command = [
            f"{os.environ['JAVA_HOME']}/bin/java",
            "--enable-native-access=ALL-UNNAMED",
            f"--class-path={REPOSITORY}/cli/target/distribution/lib/*",
            Path(__file__).with_name("RunsDriver.java"),
            ",".join(endpoints),
        ]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        java = stack.enter_context(subprocess.Popen(command, **pipes))
        send_line(java, count)
        create_messages(client, count)
        create_limits_and_schedules(client, count)
        print(f"| {layout}, {count}: median (worst) in ms | Java | HTTP | Python | CLI |")
        print("|---|--:|--:|--:|--:|")
        time_operations(endpoints, client, java)


if __name__ == "__main__":
    main()
