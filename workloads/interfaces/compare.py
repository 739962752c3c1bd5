"""Times each operation through each interface, one call at a time, on the instant store profile.

Every interface runs the same cycles and checks what it reads. State moves between files. The HTTP
time is curl's own, with its TCP connection but without its start-up; the CLI's includes both.
"""

import base64
import collections
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import wayline
from dev_cluster import LAUNCHER, REPOSITORY, create_environment, start_dev_cluster

BODY = b"x" * 200
ROUND_COUNT = 3
ROUND_SECONDS = 2
# The cycle, its state size or message count, and the label of its rows.
CYCLES = [
    ("lease", 0, ""),
    ("state", 200, "200 B"),
    ("state", 1_000_000, "1 MB"),
    ("state", 50_000_000, "50 MB"),
    ("message", 1, "1 message"),
    ("message", 1000, "1,000 messages"),
    ("task", 200, "200 B"),
]


class Driver:
    """Runs cycles through one interface. A cycle gets a new key, and one of 12 queues."""

    def __init__(self, endpoint, directory):
        self.endpoint = endpoint
        self.source, self.copy = directory / "source", directory / "copy"
        self.samples = collections.defaultdict(list)

    def run_cycles(self, cycle, size):
        """Returns the seconds that each call took, by operation."""
        self.samples.clear()
        deadline = time.monotonic() + ROUND_SECONDS
        index = 0
        while index < 2 or time.monotonic() < deadline:
            index += 1
            self.copy.unlink(missing_ok=True)
            getattr(self, f"run_{cycle}_cycle")(uuid.uuid4().hex, f"{cycle}-{index % 12}", size)
        return self.samples

    @contextlib.contextmanager
    def measure_call(self, operation):
        started_at = time.perf_counter()
        yield
        self.samples[operation].append(time.perf_counter() - started_at)

    def check_copy(self):
        assert self.copy.read_bytes() == self.source.read_bytes()


class JavaDriver(Driver):
    """One JVM runs every round, so that it is warm. It exits at the end of its input."""

    def __init__(self, endpoint, directory):
        super().__init__(endpoint, directory)
        command = [
            Path(os.environ["JAVA_HOME"], "bin/java"),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            f"--class-path={REPOSITORY}/.tools/distribution/lib/*",
            Path(__file__).with_name("JavaDriver.java"),
            *(endpoint, self.source, self.copy, str(ROUND_SECONDS)),
        ]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def run_cycles(self, cycle, size):
        print(cycle, size, file=self.process.stdin, flush=True)
        return json.loads(next(line for line in self.process.stdout if line.startswith("{")))


class PythonDriver(Driver):
    def __init__(self, endpoint, directory):
        super().__init__(endpoint, directory)
        self.client = wayline.Client(endpoint, bearer_token="", tls=False)

    def run_lease_cycle(self, key, queue_name, size):
        with self.measure_call("acquire"):
            lease = self.client.lease(key)
        with self.measure_call("get lease"):
            assert self.client.get_lease(key).held
        with self.measure_call("release"):
            lease.release()

    def run_state_cycle(self, key, queue_name, size):
        with self.client.lease(key) as lease, self.measure_call("put state"):
            lease.write_state_and_release(self.source)
        with self.measure_call("get state"):
            self.client.download_state(key, self.copy)
        self.check_copy()

    def run_message_cycle(self, key, queue_name, size):
        queue = self.client.get_queue(queue_name)
        with self.measure_call("enqueue"):
            queue.enqueue_batch([BODY] * size)
        with self.measure_call("dequeue"):
            messages = queue.dequeue(size)
        with self.measure_call("ack"):
            assert not queue.ack(messages)
        assert [message.body for message in messages] == [BODY] * size

    def run_task_cycle(self, key, queue_name, size):
        queue = self.client.get_queue(queue_name)
        queue.enqueue(BODY, key=key)
        with self.measure_call("dequeue task"):
            task = queue.receive_task(wait=10)
        with self.measure_call("complete task"):
            task.complete(BODY, follow_ups=[wayline.FollowUp("follow-ups", BODY)] * 4)
        assert task.key == key


class HttpDriver(Driver):
    encoded_body = base64.b64encode(BODY).decode()

    def run_curl(self, operation, path, *flags, body=None):
        command = ["curl", "-sS", "--fail-with-body", "--noproxy", "*", "-H", "Expect:", *flags]
        command += ["-w", "%{stderr}%{time_total}", f"http://{self.endpoint}/v1/{path}"]
        result = subprocess.run(command, input=body, capture_output=True, text=True, check=True)
        self.samples[operation].append(float(result.stderr))
        return json.loads(result.stdout or "{}")

    def post_json(self, operation, path, **fields):
        return self.run_curl(operation, path, "--json", "@-", body=json.dumps(fields))

    def run_lease_cycle(self, key, queue_name, size):
        token = self.post_json("acquire", "leases/acquire", key=key)["token"]
        assert self.run_curl("get lease", f"leases?key={key}")["held"]
        self.post_json("release", "leases/release", key=key, token=token)

    def run_state_cycle(self, key, queue_name, size):
        token = self.post_json(None, "leases/acquire", key=key)["token"]
        self.run_curl("put state", f"state?key={key}&token={token}&release=true", "-T", self.source)
        self.run_curl("get state", f"state?key={key}", "-o", self.copy)
        self.check_copy()

    def run_message_cycle(self, key, queue_name, size):
        path = f"queues/{queue_name}"
        self.post_json("enqueue", f"{path}/enqueue", messages=[{"body": self.encoded_body}] * size)
        receipts = get_receipts(
            self.post_json("dequeue", f"{path}/dequeue", max_messages=size), size
        )
        results = self.post_json("ack", f"{path}/ack", receipts=receipts)["results"]
        assert all(result["ok"] for result in results)

    def run_task_cycle(self, key, queue_name, size):
        path, body = f"queues/{queue_name}", self.encoded_body
        self.post_json(None, f"{path}/enqueue", messages=[{"body": body, "key": key}])
        (receipt,) = get_receipts(
            self.post_json("dequeue task", f"{path}/dequeue", wait_ms=10_000), 1
        )
        fields = {"state": body, "follow_ups": [{"queue": "follow-ups", "body": body}] * 4}
        self.post_json("complete task", f"{path}/complete", receipt=receipt, **fields)


class CliDriver(Driver):
    def run_cli(self, operation, words, *arguments):
        command = [LAUNCHER, *words.split(), "--json", *arguments]
        environment = create_environment(WAYLINE_ENDPOINTS=self.endpoint)
        with self.measure_call(operation):
            output = subprocess.check_output(command, env=environment)
        return json.loads(output)

    def write_messages(self, count, **fields):
        self.copy.write_text((json.dumps({"body_text": BODY.decode(), **fields}) + "\n") * count)
        return self.copy

    def run_lease_cycle(self, key, queue_name, size):
        token = self.run_cli("acquire", f"lease acquire {key}")["token"]
        assert self.run_cli("get lease", f"lease get {key}")["held"]
        self.run_cli("release", f"lease release {key} --token={token}")

    def run_state_cycle(self, key, queue_name, size):
        token = self.run_cli(None, f"lease acquire {key}")["token"]
        self.run_cli(
            "put state", f"state put {key} --token={token} --release", "--file", self.source
        )
        self.run_cli("get state", f"state get {key}", "--output", self.copy)
        self.check_copy()

    def run_message_cycle(self, key, queue_name, size):
        self.run_cli(
            "enqueue", f"queue enqueue-batch {queue_name}", "--file", self.write_messages(size)
        )
        response = self.run_cli("dequeue", f"queue dequeue {queue_name} --max-messages={size}")
        self.run_cli("ack", f"queue ack {queue_name}", "--", *get_receipts(response, size))

    def run_task_cycle(self, key, queue_name, size):
        self.run_cli(None, f"queue enqueue {queue_name} --key={key}", BODY)
        response = self.run_cli("dequeue task", f"queue dequeue {queue_name} --wait=10s")
        flags = ["--state", BODY, "--follow-ups", self.write_messages(4, queue="follow-ups")]
        self.run_cli(
            "complete task", f"queue complete {queue_name}", *flags, *get_receipts(response, 1)
        )


def get_receipts(response, expected_count):
    messages = response["messages"]
    assert [base64.b64decode(message["body"]) for message in messages] == [BODY] * expected_count
    return [message["receipt"] for message in messages]


DRIVERS = {"Java": JavaDriver, "Python": PythonDriver, "HTTP": HttpDriver, "CLI": CliDriver}


def measure_rows(endpoint, directory):
    """Returns the median milliseconds of each round, by row and interface."""
    rows = collections.defaultdict(lambda: collections.defaultdict(list))
    drivers = {name: driver_type(endpoint, directory) for name, driver_type in DRIVERS.items()}
    for cycle, size, label in CYCLES:
        print(f"measuring the {cycle} cycle {label}", file=sys.stderr)
        (directory / "source").write_bytes(os.urandom(size))
        for name, driver in list(drivers.items()) * ROUND_COUNT:
            for operation, samples in driver.run_cycles(cycle, size).items():
                if operation:  # The first half of the samples is the warm-up.
                    rows[operation, label][name].append(
                        1000 * statistics.median(samples[len(samples) // 2 :])
                    )
    return rows


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        start_dev_cluster(f"{directory}/data", "--store-profile=instant") as cluster,
    ):
        rows = measure_rows(cluster.endpoints[0], Path(directory))
    print(f"Median milliseconds a call: the middle of {ROUND_COUNT} rounds (and the worst).\n")
    print("| Operation | Input |", " | ".join(DRIVERS), "|")
    print("|---|---|" + "--:|" * len(DRIVERS))
    for labels, medians in rows.items():
        cells = [
            f"{statistics.median(values):.1f} ({max(values):.1f})" for values in medians.values()
        ]
        print("|", " | ".join([*labels, *cells]), "|")


if __name__ == "__main__":
    main()
