# `with task: return FollowUp(...)` dropped the follow-up

- Date: 2027-01-10
- Summary: In a handler that has created a result, a task's block leaves the completion to the worker.

A model found it by reading, as a tester. The task completed without its follow-ups or state, and nothing was logged. 0.5.0 has it with threads and coroutines.

**Cause.** The block completed the task before the worker got the value, and the worker ignores the value of a task that has ended.

**Fix.** `ResultTracker` records that the handler has created a `FollowUp` or a `Completion`. A block that ends without an error then does nothing, and the worker completes the task.
Deferring every block was rejected, because code after a block may rely on the commit.

**Cost.** In such a handler, code after the block runs before the commit. A result that was created outside the handler's context, as a constant or on a pool's thread, is not seen, and is still dropped: `test_constant_from_a_block_is_committed` is an expected failure.

**Tests.** `test_result_from_a_block_is_committed` and `test_follow_up_from_an_async_block_is_committed` failed before.
