# Ctrl-C on asyncio workers under `gather` lost refunds

- Date: 2027-01-09

A model found it as a tester: 4 of 12 interrupted tasks became dead letters.

`gather` raises when its first child has ended. The client was then closed, which refused the other workers' nacks, and `asyncio.run`
cancelled them again, which ended their wait for their threads.

Nacks now pass after `close`. A cancelled worker waits, whatever cancels it again, until its threads end or 5 s have passed since its last
handler; the exit waits 3 s more. A task whose event loop is closed under its handler is refunded too; it was extended for ever. The cost
is that a second cancellation does not shorten the wait.

Tests: `test_worker_that_is_closed_and_cancelled_twice_refunds_before_it_ends`, `test_task_of_a_closed_event_loop_is_refunded`.
