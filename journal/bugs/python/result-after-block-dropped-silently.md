# A result that a handler returned after its task's block was dropped silently

- Date: 2027-01-10
- Summary: The worker logs an error for follow-ups or a state that it can no longer commit. The loss itself is still open.

A model found it as a tester of [the last fix](task-block-drops-result.md). With `with task: ...` and then `return FollowUp(...)`, the task completed without the follow-up, and nothing was logged.

**Cause.** No result exists when the block ends, so the block completes the task, and the worker ignored the value of a task that has ended.

**Change.** The worker and `HandlerTester` log an error, also after an explicit `complete`. Deferring every block would commit the result, but code after a block may rely on the commit, as it can in 0.5.0.

**Tests.** `test_result_after_a_block_is_reported` failed before. `test_result_after_a_block_is_committed` is an expected failure.
`use_task_block` returned a nested follow-up, and its test asserted an empty log. It now returns a plain report, and the nested follow-up is a case of the new test.
