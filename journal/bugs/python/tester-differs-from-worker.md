# `HandlerTester` accepted refused completions, and refused async callables

- Date: 2027-01-10
- Summary: The tester counts values and groups, and runs any handler that returns a coroutine.

A model found it as a tester. It differed in four ways.

| Symptom | Fix |
|---|---|
| It completed follow-ups with over 200,000 values or 100 groups, which a server refuses | It counts both |
| It refused an object with `async def __call__`, and a lambda that returns a coroutine | It detects the first. Only a call shows the second, so it closes that coroutine and calls the lambda again with an async task |
| It refunded a `sys.exit`, and counted returned unfinished work; a worker does the opposite | Both call `return_failed_task` |
| It failed inside an async test | It then runs its loop on another thread |

**Tests.** The new cases of `test_tester_and_cluster_agree` and `test_async_handler_gets_an_async_task`, `test_attempt_counts_as_in_a_worker` and `test_async_handler_runs_inside_an_async_test` failed before.
