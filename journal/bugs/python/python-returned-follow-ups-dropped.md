# A Python worker dropped the follow-ups that a handler returned

- Date: 2027-01-10
- Summary: Returned follow-ups are enqueued, and another result that may hold one fails the attempt with a `TypeError`.

A model found it as a tester. `return [FollowUp(...)]` completed the task, because any result other than a `Completion` meant an empty one. So did `return state, follow_ups`.

A follow-up, or a list or tuple of only follow-ups, is now enqueued. Any other collection that holds a follow-up, a completion or an iterator fails the attempt. The worker goes on, because only some messages may have such a result.

**Rejected: refuse every unknown result** (867c85f3 has it). That also catches `return b"state"`. But 0.4.0 documents that any other result completes, so a handler that ends with `return row_count` would have repeated its work without end. The tests that it changed are restored.

The result is ignored if the handler has ended its task, so `lambda task: task.complete(state)` still works.

Tests: `test_returned_follow_ups_are_enqueued`, `test_result_that_would_drop_follow_ups_fails_the_attempt`.
