# The subprocess of a handler's thread was never killed

- Date: 2027-01-10
- Summary: A thread is found in `/proc` by its CPU time, and an ended executor's subprocesses are the handler's.

A model found it as a tester. It ran beside the next holder if its thread's name had over 15 bytes or was shared, or if the thread was of the handler's own executor.

**Cause.** Java does not tell a thread's ID in the kernel, so the worker compared names, which the kernel truncates. Threads of pools were skipped.

**Fix.** A thread that waits has the same CPU time, to the nanosecond, in `ThreadMXBean` and in its `schedstat`. A unique truncated name also matches.
The worker records the children of a new pool's threads, and kills them if that thread ends within 2 s of the handler's other work.

**Cost.** A failure takes 2 s longer if a new shared pool's thread has a running subprocess.

**What remains.** A pool's thread that ignores `shutdownNow`, as in a read from its subprocess, cannot be told from a shared one. It is only awaited.

**Tests.** `subprocessOfAThreadWithALongAndSharedNameIsKilled` and `subprocessOfAnExecutorThatTheHandlerShutsDownIsKilled` in `HandlerWorkTest` failed before.
