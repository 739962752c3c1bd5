"""Workers keep their guarantees while their server fails and the store misbehaves."""

import contextlib
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import start_dev_cluster
from support import wait_until

import wayline

KEYS = [f"chain-{index}" for index in range(4)]


class Load:
    """Chains of tasks that each append their step to a checkpoint, and one contended lease."""

    def __init__(self, client):
        self.client = client
        self.is_draining = False
        self.stop = threading.Event()
        self.completed_steps = {key: [] for key in KEYS}
        self.written_tokens = []
        self._last_lease = None

    def handle_task(self, task):
        step = int(task.body)
        state = task.read_state()
        steps = [*(json.loads(state.data) if state else []), step]
        follow_up = (
            wayline.FollowUp("finished", task.key.encode())
            if self.is_draining
            else wayline.FollowUp("steps", b"%d" % (step + 1), key=task.key)
        )
        task.complete(json.dumps(steps).encode(), follow_ups=[follow_up])
        self.completed_steps[task.key].append(step)

    def contend_for_lease(self):
        while not self.stop.is_set():
            with (
                contextlib.suppress(wayline.LeaseLostError),
                self.client.lease("hot", ttl=10) as lease,
            ):
                previous, self._last_lease = self._last_lease, lease
                assert not (previous and lease.is_valid and previous.is_valid)
                state = lease.read_state()
                tokens = [*(json.loads(state.data) if state else []), lease.token]
                lease.write_state(json.dumps(tokens).encode())
                self.written_tokens.append(lease.token)

    def wait_for_progress(self):
        logs = [self.written_tokens, *self.completed_steps.values()]
        targets = [(log, len(log) + 10) for log in logs]
        wait_until(lambda: all(len(log) >= length for log, length in targets), timeout=120)


@pytest.mark.parametrize("layout", ["objects", "packed"])
def test_each_step_takes_effect_exactly_once(tmp_path, layout):
    with (
        start_dev_cluster(tmp_path, f"--layout={layout}", "--store-faults") as cluster,
        wayline.Client(cluster.endpoints, timeout=120) as client,
        ThreadPoolExecutor(6) as pool,
    ):
        load = Load(client)
        queue = client.get_queue("steps")
        queue.configure(partitions=3)
        queue.enqueue_batch(wayline.NewMessage(b"0", key=key) for key in KEYS)
        workers = [pool.submit(load.contend_for_lease) for _ in range(2)] + [
            pool.submit(queue.run_worker, load.handle_task, visibility=10, stop=load.stop)
            for _ in KEYS
        ]
        try:
            load.wait_for_progress()
            for fault in (signal.SIGSTOP, signal.SIGKILL):
                endpoint_in_use = client._caller._choose_endpoint().address
                cluster.signal_server(endpoint_in_use, fault)
                load.wait_for_progress()
                if fault == signal.SIGSTOP:
                    cluster.signal_server(endpoint_in_use, signal.SIGCONT)
            load.is_draining = True
            finished = [
                client.get_queue("finished").dequeue(visibility=900, wait=120) for _ in KEYS
            ]
        finally:
            load.stop.set()
            for worker in workers:
                worker.result()

        assert sorted(message.body.decode() for (message,) in finished) == KEYS
        assert client.get_queue("finished").dequeue() == []
        assert json.loads(client.read_state("hot").data) == sorted(load.written_tokens)
        for key in KEYS:
            steps = json.loads(client.read_state(key).data)
            assert steps == list(range(len(steps))) == sorted(load.completed_steps[key])
