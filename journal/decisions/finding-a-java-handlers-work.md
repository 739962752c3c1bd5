# The Java worker ends the work that it can attribute, and waits for the rest

- Date: 2027-01-10
- Summary: After any unsuccessful attempt, a handler's threads are interrupted and its subprocesses killed. Work that may be another handler's keeps the key, but is not ended.
- Supersedes: ending-a-handlers-work.md (how Java finds the work)

## Problem

The worker ended only the descendants of the handler's thread, and only after a timeout or a drain. An exception or a lost lease left them running, and threads and orphans were never found. Twelve cases of `HandlerWorkTest` failed.
A library shares its JVM, so it must not end another handler's subprocess, a shared pool or a library's thread.

## Three classes of work

| Class | Evidence | Action |
|---|---|---|
| The handler's | A descendant of its threads; an orphan with a descendant's pipe as a standard stream; a new non-daemon thread whose entry point is in the handler's root package | SIGTERM, then SIGKILL; SIGKILL at once without a valid lease. An interrupt, then a halt after the kill delay |
| Possibly the handler's | Another new non-daemon thread, while it runs that package's code; an orphan in the JVM's process group that started during the call | The key is held without a limit, with a warning each minute |
| Unknown | None | None. This is a limit in `docs/guarantees.md` |

The second class trades time for safety: a job that hangs on a pool that the handler created keeps its key. A halt would free it, but that pool may be a shared one that this call happened to initialize. The handler can call `shutdownNow` in a `finally` block.

## Threads

Each worker thread has its own `ThreadGroup`, which new threads inherit. The `childValue` of an `InheritableThreadLocal` reports a call's first new thread, so a call without one lists nothing.

Treating every new thread as the handler's was rejected by reasoning. Libraries start their threads on first use, some as non-daemon threads, and one exception would interrupt them and halt the JVM. A daemon thread is never waited for, because an application's background loops never end.
A job on a pool that existed before leaves no trace of its submitter, and Java cannot wrap `submit` as Python does without an agent. The same holds for virtual threads.

## Orphans

| Option | Result |
|---|---|
| A variable in the environment, as in Python | The JVM has one environment for all threads, and `ProcessBuilder` has no hook |
| The thread's timer slack as an inherited marker, set through `/proc` | Reading another process's value needs `CAP_SYS_NICE`. As an ordinary user it failed with `EPERM` |
| `PR_SET_CHILD_SUBREAPER` | Needs native calls, which Java 17 lacks, and leaves the application with zombies that it does not reap |
| SIGSTOP before the kill | Java cannot send it, and it does nothing for earlier orphans |
| Inherited pipes, the process group and the start time | Chosen. Only the children of the JVM's ancestors are read, because only those adopt its orphans |

A wrong guess: that an adopting ancestor is always in another process group. The test runner is a subreaper in the JVM's own group, and its orphans cannot be told from the children that it forks itself. Waiting for those would hold keys for a launcher script's other programs. That test now starts its JVM under `setsid`.

A JVM whose count of its children's page faults has not changed has reaped no child. It then has no new orphan, and does not look for any.

## Cost

The tracking alone, in a loop of 20,000 calls on a busy machine, for the three rounds after the first. These figures are for diagnosis only.

| Call | Before | After |
|---|---|---|
| Succeeds | 10.5 to 12.9 µs | 6.6 to 7.4 µs, because the thread's ID is read once |
| Throws, in a JVM without subprocesses | The same | 34 to 46 µs |
