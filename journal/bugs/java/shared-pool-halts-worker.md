# One exception interrupted another task's job, and halted the JVM

- Date: 2027-01-10
- Summary: A thread with a pool's frame is a pool's, whatever its factory wraps around it.

A model found it as a tester. A shared pool's `ThreadFactory` wrapped its `Runnable`, so the thread's outermost frame was the application's. The worker took it for the failed handler's own, interrupted it, and halted the JVM when it did not end.

**Fix.** A thread with a frame of `ThreadPoolExecutor` or `ForkJoinWorkerThread` is only awaited, and only the frames above that one make it busy.

**Test.** The wrapped case of `HandlerWorkTest.jobOfANewPoolKeepsTheKeyAndIsNotInterrupted` failed before.
