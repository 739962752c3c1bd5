# A Python worker ends a handler's work after any failure

- Date: 2027-01-10
- Summary: An exception, a loss or a cancellation ends the handler's work as a timeout does. The code that starts a thread tells work from a library's service, and a pool's users tell whether it may be terminated.

## Problem

[Ending a handler's work](ending-a-handlers-work.md) covered only timeouts and grace periods, and missed daemon threads, `multiprocessing.Pool` and the orphans of `os.system`. In each case the work still held its file lock when the nack arrived.

Exceptions are far more common than timeouts, so a wrong attribution costs more. The earlier rules would have broken a shared `ProcessPoolExecutor`, and cancelled a connection pool's background task, at the first `ValueError`.

## Choices

The rejected options were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which threads and coroutines are work? | Those that the application's code starts, or that have its function as `target` | All: a library's thread never ends, so the process would exit. Non-daemon threads only: with `concurrency` above 1, every thread inherits the daemon flag |
| How does such a thread end? | The worker waits, and exits after `kill_delay`. The task is invalid meanwhile, so `check_valid` ends a loop | An asynchronous exception: after a wrong attribution, the process would go on without a service |
| When is a pool terminated? | This call created it, nothing else has used it, and its job still runs | Signals alone: a `Pool` replaces its workers, and one that is killed keeps the queue's lock |
| How is an orphan of `os.system` found? | The command runs in a second shell, whose environment has the call's ID | `export`: `/proc` shows the environment of the last `exec`, which a subshell lacks. A subreaper: it does not tell whose orphan it got, and leaves zombies to the application |
| How is a double fork found? | The first fork maps a memory file that is named after the call, and `/proc/PID/maps` shows it in every later fork | The variable: `/proc` shows only that of an `exec`. An open descriptor: a daemon closes them all |
| How is a pool job's background job found? | The job's function is wrapped, and sets the variable in the pool's process while it runs | One marker for the pool: a shared pool's jobs belong to different calls |
| In which order are processes signalled? | Parents first; the CLI stops all before it kills any | Children first, as the CLI did: the shell of `(step1; step2) &` started `step2` when `step1` died. A test failed that way once in CI |
| What happens while the lease is suspended? | SIGSTOP, and SIGCONT when it resumes | Nothing: behind a partition, the subprocess would run beside the next holder for `resume_timeout`. SIGKILL: each outage would cost every job |

## What has no fix in a library

A library's daemon thread that does a handler's job looks exactly like one that serves all handlers, and waiting for the latter would end the process at each failure. `test_timeout_waits_for_a_job_on_the_thread_of_a_library` is the expected failure.
Work in a server is invisible. An orphan without the variable has no link to its handler: C code started it, or it cleared its environment.
What a successful handler leaves running is taken for a service that it started on purpose.

## Cost

Every call is now recorded. Without a limit, the watcher's thread starts only after 0.25 s, and `/proc` is scanned only if the handler has started a process.

These are the worker thread's CPU times for an empty task against a fake server, in alternating runs on a shared machine, so they are only diagnostic.

| Version | µs a task | Before this change, in the same series |
|---|---|---|
| Each task opens the `/proc` file of its thread's children | 547, 508, 514, 531 | 437, 454, 419, 425 |
| The file stays open, and a counter replaces a random call ID (pinned to one core) | 467, 423, 431, 446, 442 | 567, 401, 393, 399, 405 |

In a tight loop, the first version's read took 7.5 µs, and one from the open file 0.7 µs.

## A mistake

All tests passed on Python 3.10, and four failed on 3.14, whose default is a fork server. Its command line no longer matched the exemption for the helpers of `multiprocessing`, so a failure killed it with every shared pool.
Its children also inherit no wrappers, so their orphans had no variable; an attribute of the pickled `Process` now sets it. `check` runs these tests on 3.14 too.
