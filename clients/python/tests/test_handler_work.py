"""After a timeout or a failure, a task keeps its key until its handler's work has ended."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import threading

import pytest
from dev_cluster import create_environment
from fake_cluster import Reply, create_failure
from support import REPOSITORY, wait_until

DELIVERY = {"message_id": "m1", "receipt": "r1", "attempt": 1, "valid_for_ms": 30_000, "key": "k"}
# The work holds a lock on a file, which the server tests when the nack arrives.
JOB = """
import asyncio, fcntl, os, signal, subprocess, sys, time

def take_lock():
    file = open("lock", "w")
    fcntl.flock(file, fcntl.LOCK_EX)
    open("started", "w").close()
    return file

def hold_lock(seconds=600):
    with take_lock():
        time.sleep(seconds)

def hold_lock_in_daemon():
    if child_id := os.fork():
        return os.waitpid(child_id, 0)
    if not os.fork():
        os.closerange(3, 1024)
        hold_lock()
    os._exit(0)

def start_background_job(_=None):
    subprocess.run(sys.executable + " job.py &", shell=True)

async def await_with_lock():
    with take_lock():
        await asyncio.sleep(600)

if __name__ == "__main__":
    if sys.argv[1:] == ["ignore-sigterm"]:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    hold_lock()
"""
WORKER = """
{prelude}
import asyncio, concurrent.futures, multiprocessing.pool, os, subprocess, sys, threading, time
import wayline, wayline.aio, wayline._task_timer, wayline._worker
from os import system
from job import await_with_lock, hold_lock, hold_lock_in_daemon, start_background_job

wayline._worker._POLL_DURATION = 0.2
COMMAND = [sys.executable, "job.py"]
SHELL_COMMAND = sys.executable + " job.py"
stop, pool = threading.Event(), concurrent.futures.ThreadPoolExecutor()

# The limits count from the start of the work, however slow the machine is.
timer_type = wayline._task_timer.TaskTimer
get_remaining = timer_type._get_remaining
timer_type._get_remaining = lambda timer: get_remaining(timer) if os.path.exists("started") else 1

def stop_after_start():
    while not os.path.exists("started"):
        time.sleep(0.02)
    stop.set()

async def await_start():
    while not stop.is_set():
        await asyncio.sleep(0.02)

async def run_async_worker():
    global worker
    worker = asyncio.create_task(
        wayline.aio.Client().get_queue("jobs").run_worker(handle_task, **options)
    )
    await asyncio.wait([worker])
    worker.cancelled() or worker.result()

{async_keyword}def handle_task(task):
    {statement}

threading.Thread(target=stop_after_start, daemon=True).start()
options = dict(stop=stop, {options})
if {is_async}:
    asyncio.run(run_async_worker())
else:
    wayline.Client().get_queue("jobs").run_worker(handle_task, **options)
"""
GEVENT = "import gevent.monkey; gevent.monkey.patch_all()"
UVLOOP = "import uvloop; uvloop.install()"
SHARED_LOOP = """
import asyncio, threading
from asyncio import run_coroutine_threadsafe
from job import await_with_lock as create_job
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
"""
SHARED_POOLS = """
import concurrent.futures, multiprocessing.pool
class Executor(concurrent.futures.ThreadPoolExecutor): pass
executor, processes = concurrent.futures.ProcessPoolExecutor(1), multiprocessing.Pool(1)
executor.submit(int).result()
threads = multiprocessing.pool.ThreadPool(1)
"""
TIMEOUT = "task_timeout=0.1"
THREADS = "task_timeout=0.1, concurrency=2"


@pytest.fixture
def run_worker(fake, tmp_path):
    """Returns the worker's exit status, and the fields of its one nack."""
    lock_states = []

    def record_nack():
        with (tmp_path / "lock").open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                lock_states.append("free")
            except BlockingIOError:
                lock_states.append("held")
        return {}

    def run_program(statement, options, prelude="", extend=None):
        is_async = "await" in statement
        source = WORKER.format(**locals(), async_keyword="async " if is_async else "")
        (tmp_path / "job.py").write_text(JOB)
        delivery = {**DELIVERY, "valid_for_ms": 1000} if extend else DELIVERY
        fake.set_replies("dequeue", {"messages": [delivery]}, Reply(delay=0.05))
        fake.set_replies("extend", extend or {"results": [{"valid_for_ms": 30_000}]})
        fake.set_replies("nack", record_nack)
        environment = create_environment(
            WAYLINE_ENDPOINTS=",".join(fake.endpoints),
            PYTHONPATH=str(REPOSITORY / "clients/python/src"),
        )
        command = [sys.executable, "-c", source]
        worker = subprocess.Popen(command, cwd=tmp_path, env=environment, start_new_session=True)
        try:
            status = worker.wait(60)
            wait_until(lambda: lock_states, timeout=20)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(worker.pid, signal.SIGKILL)
            worker.wait()
        assert lock_states == ["free"]
        assert not fake.requests["complete"]
        return status, fake.requests["nack"][0].fields

    return run_program


@pytest.mark.parametrize(
    ("statement", "options"),
    [
        ("subprocess.run(COMMAND)", THREADS),
        ("subprocess.run(SHELL_COMMAND + '; true', shell=True)", TIMEOUT),
        ("subprocess.run(SHELL_COMMAND + ' &', shell=True); time.sleep(600)", TIMEOUT),
        ("subprocess.run([*COMMAND, 'ignore-sigterm'])", THREADS + ", kill_delay=6"),
        ("os.system(SHELL_COMMAND)", THREADS),
        (
            "process = multiprocessing.Process(target=hold_lock); process.start(); process.join()",
            TIMEOUT,
        ),
        ("pool.submit(subprocess.run, COMMAND).result()", TIMEOUT),
        ("pool.submit(hold_lock, 2).result()", TIMEOUT),
        ("threading.Thread(target=hold_lock, args=[2]).start(); time.sleep(600)", TIMEOUT),
        (
            "thread = threading.Thread(target=hold_lock, args=[2]); thread.start(); thread.join()",
            TIMEOUT,
        ),
        ("await (await asyncio.create_subprocess_exec(*COMMAND)).wait()", TIMEOUT),
        ("await asyncio.to_thread(subprocess.run, COMMAND)", TIMEOUT),
        ("await asyncio.to_thread(hold_lock, 2)", TIMEOUT),
        ("await asyncio.wait([asyncio.create_task(await_with_lock())])", TIMEOUT),
        (
            "threading.Thread(target=hold_lock, args=[2], daemon=True).start(); time.sleep(600)",
            TIMEOUT,
        ),
        (
            "threading.Thread(target=hold_lock, args=[2]).start(); stop.wait(); time.sleep(0.5)",
            THREADS,
        ),
        ("multiprocessing.Pool(2).apply(hold_lock)", TIMEOUT),
        ("multiprocessing.Pool(2).map(hold_lock, [600])", THREADS),
        ("list(multiprocessing.Pool(2).imap(hold_lock, [600]))", TIMEOUT),
        ("with multiprocessing.Pool(2) as workers: workers.apply(hold_lock)", TIMEOUT),
        ("multiprocessing.pool.ThreadPool(2).apply(hold_lock, [2])", TIMEOUT),
        ("concurrent.futures.ProcessPoolExecutor(2).submit(hold_lock).result()", THREADS),
        ("os.system(SHELL_COMMAND + ' &'); time.sleep(600)", TIMEOUT),
        ("system(SHELL_COMMAND + ' &'); time.sleep(600)", TIMEOUT),
        ("os.system(SHELL_COMMAND + ' &'); await asyncio.sleep(600)", TIMEOUT),
    ],
)
def test_timeout_ends_the_work_before_the_nack(run_worker, statement, options):
    status, nack = run_worker(statement, options)
    assert status == 0
    assert nack["error"].startswith("TimeoutError: the handler exceeded its task_timeout")
    assert "refund_attempt" not in nack


@pytest.mark.parametrize(
    "statement", ["subprocess.run(COMMAND)", "await asyncio.to_thread(subprocess.run, COMMAND)"]
)
def test_grace_period_ends_the_work_before_the_refund(run_worker, statement):
    status, nack = run_worker(statement, "grace_period=0.1, concurrency=2")
    assert (status, nack["refund_attempt"]) == (0, True)


@pytest.mark.parametrize("options", [TIMEOUT, THREADS])
@pytest.mark.parametrize(
    "statement",
    [
        "hold_lock()",
        "subprocess.run(COMMAND)",
        "gevent.spawn(hold_lock).join()",
        "import gevent.pool; gevent.pool.Pool(2).map(hold_lock, [600])",
        "import gevent.pool; list(gevent.pool.Pool(2).imap_unordered(hold_lock, [600]))",
        "import gevent; gevent.get_hub().threadpool.apply(hold_lock, [2])",
        "os.system(SHELL_COMMAND + ' &'); time.sleep(600)",
        "threading.Thread(target=hold_lock, args=[2], daemon=True).start(); time.sleep(600)",
        "gevent.spawn(subprocess.run, COMMAND).join()",
        "hold_lock(0)\n    while True: pass",
    ],
)
def test_timeout_ends_a_handler_under_gevent(run_worker, statement, options):
    status, nack = run_worker(statement, options, GEVENT)
    assert status == 0
    assert nack["error"].startswith("TimeoutError: the handler exceeded its task_timeout")


@pytest.mark.parametrize(
    ("limit", "is_refunded"), [("task_timeout", False), ("grace_period", True)]
)
def test_process_exits_before_the_nack_if_a_thread_stays_blocked(run_worker, limit, is_refunded):
    status, nack = run_worker("hold_lock()", f"{limit}=0.1, concurrency=2, kill_delay=0.5")
    assert (status, "refund_attempt" in nack) == (124, is_refunded)
    assert limit in nack["error"]


FAIL = "; stop.wait(); raise ValueError"
ASYNC_FAIL = "; await await_start(); raise ValueError"


@pytest.mark.parametrize(
    ("statement", "options", "prelude"),
    [
        ("subprocess.Popen(COMMAND)" + FAIL, "task_timeout=600", ""),
        ("subprocess.Popen(COMMAND)" + FAIL, "", ""),
        ("subprocess.Popen(COMMAND)" + FAIL, "concurrency=2", ""),
        ("subprocess.Popen(COMMAND)" + FAIL, "concurrency=2", GEVENT),
        ("subprocess.Popen([*COMMAND, 'ignore-sigterm'])" + FAIL, "kill_delay=3", ""),
        ("os.system(SHELL_COMMAND + ' &')" + FAIL, "", ""),
        ("pool.submit(hold_lock, 2)" + FAIL, "", ""),
        ("multiprocessing.Pool(2).apply_async(hold_lock)" + FAIL, "", ""),
        ("threading.Thread(target=hold_lock, args=[2]).start()" + FAIL, "concurrency=2", ""),
        (
            "with multiprocessing.Pool(2) as jobs: jobs.apply_async(subprocess.run, [COMMAND])"
            + FAIL,
            "",
            "",
        ),
        ("asyncio.run_coroutine_threadsafe(create_job(), loop)" + FAIL, "", SHARED_LOOP),
        ("run_coroutine_threadsafe(create_job(), loop)" + FAIL, "", SHARED_LOOP),
        ("gevent.spawn(hold_lock)" + FAIL, "", GEVENT),
        ("await asyncio.create_subprocess_exec(*COMMAND)" + ASYNC_FAIL, "", ""),
        ("asyncio.gather(await_with_lock())" + ASYNC_FAIL, "", ""),
        ("asyncio.gather(await_with_lock())" + ASYNC_FAIL, "", UVLOOP),
        ("await asyncio.create_subprocess_exec(*COMMAND)" + ASYNC_FAIL, "", UVLOOP),
        ("await asyncio.create_subprocess_shell(SHELL_COMMAND + ' &')" + ASYNC_FAIL, "", UVLOOP),
        (
            "multiprocessing.Process(target=system, args=[SHELL_COMMAND + '&']).start()\n"
            "    stop.wait(); multiprocessing.active_children()" + FAIL,
            "",
            "",
        ),
    ],
)
def test_exception_ends_the_work_before_the_nack(run_worker, statement, options, prelude):
    status, nack = run_worker(statement, options, prelude)
    assert (status, "refund_attempt" in nack) == (0, False)
    assert nack["error"].startswith("ValueError")


def test_exception_waits_for_the_callback_of_a_future(run_worker):
    submit = "pool.submit(time.sleep, 0.5).add_done_callback(lambda _: hold_lock(5))"
    assert run_worker(submit + FAIL, "")[0] == 0


@pytest.mark.parametrize(
    "statement",
    [
        "hold_lock_in_daemon()",
        "pool.submit(time.sleep, 0.5).add_done_callback(start_background_job)",
        "Executor().submit(start_background_job).result()",
        "executor.submit(start_background_job).result()",
        "executor.submit(hold_lock_in_daemon).result()",
        "processes.apply(start_background_job)",
        "processes.map(func=start_background_job, iterable=[0])",
        "list(processes.imap_unordered(start_background_job, [0]))",
        "threads.starmap(start_background_job, [[]])",
    ],
)
def test_exception_ends_a_background_job_of_indirect_work(run_worker, statement):
    assert run_worker(statement + FAIL, "", SHARED_POOLS)[0] == 0


def test_signal_starts_no_further_step_of_a_background_job(run_worker, tmp_path):
    script = "for index in $(seq 200); do (sleep 0.5; sleep 600; : >step) & done"
    run_worker(f"os.system({script!r}); time.sleep(2); hold_lock(0)" + FAIL, "")
    assert not (tmp_path / "step").exists()


def test_exception_spares_a_later_background_job_of_a_shared_pool(run_worker):
    check = """
import atexit, os
@atexit.register
def check_job():
    os._exit(0 if b"sleep" in open(f"/proc/{job_id}/cmdline", "rb").read() else 1)
"""
    statement = (
        "global job_id; processes.apply(os.system, ['true']); import contextvars\n"
        "    arguments = subprocess.getoutput, ['sleep 600 >/dev/null 2>&1 & echo $!']\n"
        "    job_id = contextvars.Context().run(processes.apply, *arguments); hold_lock(0)"
    )
    assert run_worker(statement + FAIL, "", SHARED_POOLS + check)[0] == 0


def test_subprocess_inherits_a_variable_of_putenv(run_worker):
    check = "os.putenv('NAME', 'value'); output = subprocess.getoutput('echo $NAME'); hold_lock(0)"
    _, nack = run_worker(check + "; raise ValueError(output)", "")
    assert "ValueError: value" in nack["error"]


def test_process_exits_before_the_nack_if_a_thread_outlasts_an_exception(run_worker):
    statement = "threading.Thread(target=hold_lock, daemon=True).start()" + FAIL
    status, nack = run_worker(statement, "kill_delay=0.5")
    assert (status, "refund_attempt" in nack) == (124, False)
    assert nack["error"].startswith("ValueError")


@pytest.mark.parametrize(
    "statement",
    [
        "subprocess.Popen(COMMAND); stop.wait(); raise KeyboardInterrupt",
        "job = subprocess.Popen(COMMAND); stop.wait(); return job",
        "job = await asyncio.create_subprocess_exec(*COMMAND)\n"
        "    await await_start(); worker.cancel(); await job.wait()",
    ],
)
def test_end_of_the_worker_ends_the_work_before_the_refund(run_worker, statement):
    assert run_worker(statement, "")[1]["refund_attempt"]


@pytest.mark.parametrize(
    ("statement", "prelude"),
    [
        ("task.add_loss_callback(int); subprocess.run([*COMMAND, 'ignore-sigterm'])", ""),
        ("task.add_loss_callback(int); subprocess.run(COMMAND)", GEVENT),
        ("task.add_loss_callback(int); await asyncio.to_thread(subprocess.run, COMMAND)", ""),
    ],
)
def test_loss_kills_the_subprocess(run_worker, tmp_path, statement, prelude):
    def extend_until_start():
        if (tmp_path / "started").exists():
            return create_failure("UNAVAILABLE")
        return {"results": [{"valid_for_ms": 1000}]}

    status, nack = run_worker(statement, "visibility=1", prelude, extend_until_start)
    assert (status, nack["refund_attempt"]) == (0, True)


def test_subprocess_is_stopped_while_the_lease_is_suspended(run_worker, tmp_path):
    statement = """job = subprocess.Popen(COMMAND)
    assert os.WIFSTOPPED(os.waitpid(job.pid, os.WUNTRACED)[1])
    open("stopped", "w").close()
    assert os.WIFCONTINUED(os.waitpid(job.pid, os.WCONTINUED)[1])
    raise ValueError"""

    def extend_outside_outage():
        if (tmp_path / "started").exists() and not (tmp_path / "stopped").exists():
            return create_failure("UNAVAILABLE")
        return {"results": [{"valid_for_ms": 1000}]}

    status, nack = run_worker(statement, "visibility=1", extend=extend_outside_outage)
    assert (status, nack["error"][:10]) == (0, "ValueError")


@pytest.mark.parametrize(
    ("ending", "options"), [("raise ValueError", ""), ("time.sleep(600)", ", grace_period=0")]
)
def test_stopped_subprocess_is_killed_without_running_again(run_worker, tmp_path, ending, options):
    prelude = "import os; kill, numbers = os.kill, open('signals', 'w', buffering=1)\n"
    prelude += "os.kill = lambda id, number: print(int(number), file=numbers) or kill(id, number)"
    statement = f"""job = subprocess.Popen(['sh', '-c', ': >outage; exec sleep 600'])
    assert os.WIFSTOPPED(os.waitpid(job.pid, os.WUNTRACED)[1])
    hold_lock(0)
    {ending}"""

    def extend_until_outage():
        if (tmp_path / "outage").exists():
            return create_failure("UNAVAILABLE")
        return {"results": [{"valid_for_ms": 1000}]}

    run_worker(statement, "visibility=1" + options, prelude, extend_until_outage)
    numbers = set(map(int, (tmp_path / "signals").read_text().split()))
    assert numbers == {signal.SIGSTOP, signal.SIGKILL}


def test_subprocess_is_stopped_while_its_worker_is_frozen(run_worker, tmp_path):
    """The observer has no marker. It continues the worker once the subprocess is stopped."""
    observer = "until grep -q '^State:.T' /proc/$1/status; do sleep 0.05; done; kill -CONT $PPID"
    statement = f"""import contextvars, signal
    job = subprocess.Popen(COMMAND); stop.wait()
    contextvars.Context().run(subprocess.Popen, ["sh", "-c", {observer!r}, "sh", str(job.pid)])
    os.kill(os.getpid(), signal.SIGSTOP)
    assert os.WIFCONTINUED(os.waitpid(job.pid, os.WCONTINUED)[1])
    raise ValueError"""
    extension = {"results": [{"valid_for_ms": 1000}]}
    status, nack = run_worker(statement, "visibility=1", extend=extension)
    assert (status, nack["error"][:10]) == (0, "ValueError")


@pytest.mark.parametrize("package", ["application", "sibling"])
def test_thread_of_an_installed_application_is_work(run_worker, tmp_path, package):
    directory = tmp_path / "site-packages"
    (directory / "application-1.dist-info").mkdir(parents=True)
    (directory / "application-1.dist-info/RECORD").write_text("application.py,,\nsibling.py,,\n")
    for name in "application", "sibling":
        (directory / f"{name}.py").write_text(LIBRARY)
    # `python -m application` sets that variable.
    prelude = f"import sys; sys.path.append('site-packages'); import application, {package}\n"
    prelude += "__package__ = 'application'"
    statement = f"{package}.start_job(lambda: hold_lock(2))" + FAIL
    assert run_worker(statement, "", prelude)[0] == 0


LIBRARY = """
import asyncio, threading, time

def start_thread(is_daemon):
    threading.Thread(target=time.sleep, args=[600 if is_daemon else 5], daemon=is_daemon).start()

def start_task():
    global task
    task = asyncio.create_task(asyncio.sleep(600))
    return task

def start_job(function):
    threading.Thread(target=lambda: function(), daemon=True).start()
"""


@pytest.fixture
def library_import(tmp_path):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/library.py").write_text(LIBRARY)
    return "import sys; sys.path.append('site-packages'); import library"


@pytest.mark.parametrize(
    ("statement", "options"),
    [
        ("library.start_thread(True); hold_lock()", TIMEOUT),
        (
            "library.start_thread(True); library.start_thread(False); hold_lock(0)" + FAIL,
            "concurrency=1",
        ),
    ],
)
def test_background_thread_of_a_library_is_no_work(run_worker, library_import, statement, options):
    assert run_worker(statement, options + ", kill_delay=2", library_import)[0] == 0


def test_background_task_of_a_library_is_not_cancelled(run_worker, library_import):
    statement = "library.start_task().add_done_callback(lambda _: worker.done() or os._exit(1))"
    assert run_worker(statement + "; await await_with_lock()", TIMEOUT, library_import)[0] == 0


@pytest.mark.xfail(strict=True, reason="a library's daemon thread can be a shared service")
def test_timeout_waits_for_a_job_on_the_thread_of_a_library(run_worker, library_import):
    run_worker(
        "library.start_job(hold_lock); time.sleep(600)", TIMEOUT + ", kill_delay=1", library_import
    )


@pytest.mark.parametrize(
    ("pool_type", "submit", "call"),
    [
        ("multiprocessing.Pool", "apply_async(hold_lock, [2])", "apply(int)"),
        ("concurrent.futures.ProcessPoolExecutor", "submit(hold_lock, 2)", "submit(int).result()"),
    ],
)
@pytest.mark.parametrize("is_lazy", [False, True])
def test_exception_spares_a_shared_pool(run_worker, pool_type, submit, call, is_lazy):
    """A pool that the handler has created is shared once anything else has used it."""
    prelude = f"""
import concurrent.futures, contextvars, functools, multiprocessing, wayline
get_pool = functools.cache(lambda: {pool_type}(1))
{is_lazy} or get_pool()
run_worker = wayline.Queue.run_worker
def run_and_use_pool(*args, **options):
    run_worker(*args, **options)
    get_pool().{call}
wayline.Queue.run_worker = run_and_use_pool
"""
    statement = f"get_pool().{submit}" + FAIL
    if is_lazy:
        statement = f"get_pool(); contextvars.Context().run(lambda: get_pool().{call}); {statement}"
    assert run_worker(statement, "", prelude)[0] == 0


def test_exception_spares_a_subprocess_that_is_started_in_an_empty_context(run_worker):
    prelude = "import atexit, contextvars, os"
    statement = "other = contextvars.Context().run(subprocess.Popen, ['sleep', '600'])\n"
    statement += "    atexit.register(lambda: other.poll() and os._exit(1))\n"
    assert run_worker(statement + "    subprocess.Popen(COMMAND)" + FAIL, "", prelude)[0] == 0


def test_shell_command_of_a_handler_keeps_its_text_and_status(fake, fake_client, tmp_path):
    stop, statuses = threading.Event(), []

    def handle_task(task):
        stop.set()
        statuses.append(os.system(f"echo \"it's $0\" '$#' > {tmp_path}/output\nexit 3 # comment"))

    fake.set_replies("dequeue", {"messages": [DELIVERY]})
    fake_client.get_queue("jobs").run_worker(handle_task, stop=stop)
    assert (statuses, (tmp_path / "output").read_text()) == ([3 << 8], "it's sh $#\n")


def test_timeout_spares_the_subprocess_of_another_thread(run_worker):
    prelude = "import atexit, os, subprocess; other = subprocess.Popen(['sleep', '600'])\n"
    prelude += "atexit.register(lambda: other.poll() and os._exit(1))"
    assert run_worker("subprocess.run(COMMAND)", TIMEOUT, prelude)[0] == 0
