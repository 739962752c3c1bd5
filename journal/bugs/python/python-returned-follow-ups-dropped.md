# A Python worker dropped the follow-ups that a handler returned

- Date: 2027-01-10
- Summary: Returned follow-ups are enqueued, and a result that the worker cannot commit fails the attempt with a `TypeError`.

A model found it as a tester. `return [FollowUp(...)]` completed the task, because any result other than a `Completion` meant an empty one. So did `return b"state"` and `return state, follow_ups`.

Enqueuing lists of follow-ups alone would leave those other mistakes silent, so unknown results now fail. The cost is that a handler which returns a report, such as a row count, must stop doing so. The attempt fails but the worker goes on, because only some messages may have such a result.

My first version accepted only flat lists. An existing test showed that this fails a handler that ends with `return await asyncio.wait(...)`, whose finished futures hold nothing. Collections and finished futures of `None` or follow-ups are now flattened.
The result is ignored if the handler has ended its task, so `lambda task: task.complete(state)` still works.

Tests: `test_returned_follow_ups_are_enqueued`, `test_unknown_result_fails_the_attempt_and_keeps_the_worker`.
