# On Python 3.14, `task_timeout` or `grace_period` deadlocked a worker

- Date: 2027-01-09

A model found it as a tester. With `concurrency=2` and a handler that calls `check_valid()` between short steps, none of six workers exited after `stop`.

[An earlier fix](python-task-timeout-leaks-lock.md) relied on `with lock` being atomic. Python 3.14 can raise a pending exception after a C `__enter__` and before its block.
The handler's thread got the interrupt just as it took the timer's lock, and then waited for that lock again. The locks of leases and of the retry budget had the same window, also for `KeyboardInterrupt`.

From 3.14 on, those locks have an `__enter__` in Python that undoes an interrupted acquisition. No exception is delivered at the return from a Python function.
Under a raising signal handler, a plain `RLock` leaked in 11,325 of 20,000 trials, and this one in none. The cost is one Python call for each acquisition.

Tests: `test_interrupt_while_a_handler_returns_leaves_no_lock_held` and `test_exception_after_any_call_leaves_no_lock_held`, which `clients/python/check` now also runs on 3.14.
