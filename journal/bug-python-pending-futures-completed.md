# A Python worker completed a task whose handler returned a set of pending futures

A model found it by reading, and reproduced it. A handler that returned a set or dict of futures, or the result of
`concurrent.futures.wait` or `asyncio.wait` with a timeout, had its task completed while the work was pending. A crash then lost that work.

The check for unfinished work looked only into lists and tuples.

It now also looks into sets, deques, dict views, and a mapping's keys and values, and tolerates cycles. A finished asyncio future counts
as its result, as other futures do; otherwise a handler that returns a complete `asyncio.wait` would have begun to fail. Other iterables,
such as ranges, arrays and query sets, are not read: they can be huge or do I/O. The cost is one pass over the result, and a dict that
contains a function or an iterator now raises `TypeError`, as a list does.

Tests: `test_handler_that_returns_unfinished_work_completes_nothing`, `test_result_of_asyncio_wait_completes_only_finished_work`.
