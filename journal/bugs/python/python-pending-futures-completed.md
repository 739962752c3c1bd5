# A Python worker completed a task whose handler returned a set of pending futures

- Date: 2027-01-09

A model found it by reading, and reproduced it. A handler that returned a set or dict of futures, or the result of
`concurrent.futures.wait` or `asyncio.wait` with a timeout, had its task completed while the work was pending. A crash then lost that work.

The check for unfinished work looked only into lists and tuples.

It now also looks into sets, deques, dict views, and a dict's keys and values, and tolerates cycles. A finished asyncio future counts
as its result, as other futures do; otherwise a handler that returns a complete `asyncio.wait` would have begun to fail. Other iterables,
such as ranges, arrays and query sets, are not read: they can be huge or do I/O. The cost is one pass over the result.

The first fix read every mapping, and applied the rules for lists to it. A model, as tester, showed that this made dead letters of finished work that 0.3.0
completed: a closed `shelve`, and a dict of futures with a handled failure. A dict with a function even ended the worker. In the added containers, only running work now counts.

Tests: `test_handler_that_returns_unfinished_work_completes_nothing`, `test_result_of_asyncio_wait_completes_only_finished_work`,
`test_mapping_without_running_work_completes_the_task`.
