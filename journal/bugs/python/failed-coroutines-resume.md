# A failed attempt's coroutines resumed in the next task

- Date: 2027-01-10
- Summary: The tasks of a loop that is not running are cancelled after a failure.

A model found it as a tester. A blocking handler called `run_until_complete` on one loop for all tasks. When one coroutine of a `gather` raised, the other was only paused, and the next task resumed it.

**Cause.** A task whose loop was not running did not count as work.

**Fix.** The worker calls its `cancel` directly. `call_soon_threadsafe` would come after the step that is already scheduled.

**What remains.** The coroutine's `finally` blocks run when the loop next does. The worker does not run the loop itself, because another thread may be about to.

**Test.** `test_coroutine_of_a_failed_attempt_does_not_resume` failed before.
