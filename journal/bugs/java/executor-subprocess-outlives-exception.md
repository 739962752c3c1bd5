# An executor's subprocess outlives its handler's exception

- Date: 2027-01-10
- Summary: Open. The worker waits for the subprocess and holds the key, but does not kill it.

A model found it as a tester of [an earlier fix](thread-subprocess-survives-loss.md); 0.5.0 has it too. The handler shut its executor down in a `finally` block, and the subprocess still ran 13 s later.

**Cause, from reading.** After an exception, `recordPoolChildren` first runs when the pool's thread has ended, so nothing attributes the orphan to the call.

**No fix was tried.** A periodic scan during every call would narrow the gap, but not close it. The manual promised the kill, and now describes the wait.

**Test.** The case `java_executor_subprocess_outlives_exception.py` is an expected failure.
