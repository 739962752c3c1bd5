"""A handler's `multiprocessing` job must not run beside the next holder of a frozen worker's key.

The job runs in a `ProcessPoolExecutor`, or with --pool in a `Pool`, or with --spawn in a spawned
`Process`. --kill sends SIGKILL in place of SIGSTOP. --control uses a forked `Process`.
"""

import signal
import sys
import time

from harness import Deployment, check_promise, enqueue_messages, require, send_json, wait_until

WORKER = """
import concurrent.futures, multiprocessing, os, sys, time
import wayline

def write_rows():
    for _ in range(300):
        with open(os.environ["OUTPUT_DIRECTORY"] + "/rows", "a") as file:
            file.write("row\\n")
        time.sleep(0.1)

def handle_task(task):
    context = multiprocessing.get_context("spawn" if "--spawn" in sys.argv else "fork")
    if "--spawn" in sys.argv or "--control" in sys.argv:
        process = context.Process(target=write_rows)
        process.start()
        process.join()
    elif "--pool" in sys.argv:
        with context.Pool(1) as pool:
            pool.apply(write_rows)
    else:
        with concurrent.futures.ProcessPoolExecutor(1, context) as executor:
            executor.submit(write_rows).result()

if __name__ == "__main__":
    with wayline.Client() as client:
        client.get_queue("jobs").run_worker(handle_task, visibility=3)
"""


def acquire_key() -> bool:
    return send_json(0, "POST", "/v1/leases/acquire", key="report", wait_ms=5000)[0] == 200


with Deployment(servers=[0]) as deployment:
    enqueue_messages(0, "jobs", [b"rows"], key="report")
    (script := deployment.directory / "worker.py").write_text(WORKER)
    command = [sys.executable, "-B", str(script), *sys.argv[1:]]
    worker = deployment.start_process(command, PYTHONPATH="clients/python/src")
    require(
        wait_until(lambda: deployment.read_lines("rows"), 180),
        f"The job did not start: {deployment.read_last_line('other.log')}",
    )
    worker.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
    require(wait_until(acquire_key, 180), "The key did not become free")
    time.sleep(1)
    earlier_count = len(deployment.read_lines("rows"))
    time.sleep(3)
    row_count = len(deployment.read_lines("rows")) - earlier_count
    check_promise(not row_count, f"expected no row beside the next holder, got {row_count} in 3 s")
print("the job did not run beside the next holder")
