# A result that a handler returned after its task's block was dropped

- Date: 2027-01-10
- Summary: In a handler, a task's block never completes the task. The worker does, with the handler's result.

A model found it as a tester of [the last fix](task-block-drops-result.md). With `with task: ...` and then `return FollowUp(...)`, the task completed without the follow-up, and nothing was logged.
So it did for a constant, or a result from a pool's thread, that was returned inside the block.

**Cause.** A block cannot know what its handler will return. It completed the task unless it had seen a result being created, and the worker ignored the value of a task that has ended.

**The first attempt** only logged an error, because code after a block may rely on the commit. But the manual of 0.5.0 describes the block only for a loop of one's own, where it still completes the task.

**Fix.** The worker and `HandlerTester` defer the completion of every block (`Task._defer_completion`), and `ResultTracker` is gone. A child process ignores the end of a block, and `async with` calls the blocking task. A block that raises still returns the task at once.

**Cost.** In a handler, code after the block runs before the commit, and its exception now fails the attempt. `complete` still commits at once; a result that is returned after it is dropped with an error in the log.

**The Java library** has no such block: `close` returns the message to its queue. But it dropped a `Completion` silently that a handler returned after its own `complete` or `ack`. It now logs the same error, unless that `Completion` is the one that was committed.

**Tests.** `test_result_after_a_block_is_committed` and `test_constant_from_a_block_is_committed` were expected failures. The first now also runs with threads and processes. `HandlerTesterTest.resultAfterCompleteIsReportedUnlessItWasCommitted` covers Java's worker and tester.
