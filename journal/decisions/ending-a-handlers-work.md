# A task keeps its key until its handler's work has ended

- Date: 2027-01-10
- Summary: After a task timeout or a grace period, the libraries keep renewing, kill the handler's subprocesses, wait for the rest, and end the process if a thread stays blocked.

## Problem

At `task_timeout` a worker stopped renewing, and nacked when the validity that it had promised ran out. That kept P1 on paper. But a model, as tester, ran `subprocess.run` with `concurrency=2`, and the subprocess
wrote for 12.5 s after another worker got the key. Java's worker did the same at its task timeout and in `drain`. Under gevent the timeout hung the process or did nothing, because it signalled a greenlet's ID as if it were a thread's.

## Holding the key

The handle is still lost at the timeout, so `check_valid` and the loss callbacks work as before. A second renewer takes the lease over. In Python it also takes the right to release, so a handler's own `nack` in an `except` block frees nothing early.

## A thread that does not end

Neither CPython nor the JVM can end a thread in a blocking call. The options were judged by reasoning, and only the last was built.

| Option | Result |
|---|---|
| Free the key at the end of the validity, as before | Two workers run one key |
| Hold the key without limit | Safe, but one hung socket defeats the timeout. It remains as `kill_delay=None` |
| Run each handler in a forked process | It can be killed, but handlers lose shared memory, `stop.set()` and their connections; Java has no such fork |
| Hold the key, and end the process after `kill_delay` | Chosen. The default of 30 s is the default visibility, after which the key was freed before |

The cost falls on the process's other tasks. Python's backup process outlives the worker, so it nacks the overdue task with its timeout's error and refunds the others. It also does the killing when a handler holds the GIL. Java has no second process, so its tasks expire and use an attempt.
Before subprocesses are killed for an exit, the clients stop sending: another handler could take its subprocess's end for success.

## Finding the work

| Source | Finds | Misses |
|---|---|---|
| `/proc/<pid>/task/<tid>/children` | Any child of the handler's thread, `os.system` included | asyncio and gevent, whose handlers share a thread; pools; orphans |
| Wrappers of `Popen`, `Process.start`, `Thread.start`, `submit` and `create_task`, with a context variable | Those, for the right handler | Orphans; C code |
| A variable in each subprocess's environment | Orphans, such as `sh -c 'job &'` | A process that clears its environment |

Python uses all three. Audit hooks would need no wrapper, but they report no process ID, cannot change the environment, and cost every audited call for the life of the process. A process group for each handler would detach its subprocesses from Ctrl-C.
Java has only the first source.

The asyncio tasks and greenlets that a handler leaves behind are cancelled only after it has returned, because a second cancellation would interrupt the cleanup of those that it cancels itself.

**Open.** Python did not wait for daemon threads, because libraries start ones that never end; [it now tells them apart](python-work-after-a-failure.md). Java does not see work on other threads. Both have an expected failure.

## Interrupts

Under gevent, the hub throws into a handler that waits. One that computes lets no watcher run, so `ITIMER_VIRTUAL` makes it check its own deadline.

A weakref callback or a bare `except` could swallow the one interrupt. Repeating it blindly would break a handler's cleanup. So the exception's `__del__` schedules the repeat: while the exception is being handled, it is alive.

Tests: `test_handler_work.py`, `test_timeout_that_a_finalizer_swallows_is_repeated`, `test_worker_that_holds_the_gil_past_its_timeout_is_killed_first` and `WorkerTest`.
