# `task_timeout` left locks held

- Date: 2027-01-09

A model found it as a tester. With a handler that calls `check_valid()` between rows, about a third of the loss callbacks never ran, and
the worker did not exit after `stop`.

The timeout is an exception that arrives at any call. `Condition`, `Event` and `Semaphore` take their locks in Python code, and so do
generator-based context managers, so the exception could arrive with a lock taken and no `with` block to release it. `KeyboardInterrupt`
and `grace_period` arrive in the same way.

The client now takes each lock with a plain `with`, which is atomic in C, and waits with `Notifier`, which has no lock. The finalizer of a
handle takes none. `logging` has the same window, and a leaked lock there would block every loop, so the exception is put off for up to
2 s while the handler is in that module. An asyncio handler is cancelled by a thread that polls for the timeout, so that thread gets no
exception at all; before, one could make it skip the cancellation. Other libraries' locks stay exposed, as they are to Ctrl-C.

Reading the same code gave two more bugs, which their tests reproduce. After `complete()` the timer's clock stopped at the delivery's
expiry, so a handler that then hung was never interrupted. And if one renewal thread could not start, the other leases of its batch got
none; now only that lease is lost.

Tests: `test_exception_after_any_call_leaves_no_lock_held`, `test_task_timeout_leaves_no_lock_of_logging_held`,
`test_task_timeout_ends_a_handler_that_has_completed_its_task`, `test_renewal_thread_that_cannot_start_loses_only_its_own_lease`.
