# A result that a handler returned after its task's block was dropped silently

- Date: 2027-01-10
- Summary: The worker logs an error for follow-ups or a state that it can no longer commit. The loss itself is still open.

A model found it as a tester of [the last fix](task-block-drops-result.md). With `with task: ...` and then `return FollowUp(...)`, the task completed without the follow-up, and nothing was logged.

**Cause.** No result exists when the block ends, so the block completes the task, and the worker ignored the value of a task that has ended.

**Change.** The worker and `HandlerTester` log an error, also after an explicit `complete`. Deferring every block would commit the result, but code after a block may rely on the commit, as it can in 0.5.0.

**Tests.** `test_result_after_a_block_is_reported` failed before. `test_result_after_a_block_is_committed` is an expected failure.
`use_task_block` returned a nested follow-up, and its test asserted an empty log. It now returns a plain report, and the nested follow-up is a case of the new test.

**A second attempt, reverted.** "Commit a handler's result after its task's block" made every block in a handler leave the completion to the worker, and both expected failures passed.
Another model, as a tester, then ran a handler that publishes a report after its block, with threads, asyncio and processes:

| Case | Every block deferred | The block commits, as in 0.5.0 |
|---|---|---|
| The lease is revoked inside the block | The fenced holder publishes, and so does the retry | The block raises; published once |
| The code after the block raises | The finished job runs again | It runs once |
| A `FollowUp` is returned after the block | Enqueued | Dropped, with an error in the log |

A check of the lease at the block's end would leave a crash after the publication. So the deferral makes a correct program wrong, silently and only in a fault. The open bug affects a program that never worked, on its first run, and is logged.

**Java** has no such block, but dropped a `Completion` silently that a handler returned after its own `complete` or `ack`. It now logs the same error: `HandlerTesterTest.resultAfterCompleteIsReportedUnlessItWasCommitted`.
