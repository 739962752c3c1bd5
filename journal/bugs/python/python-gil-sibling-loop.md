# While one handler held the GIL, other loops' tasks became dead letters

- Date: 2027-01-09

A model found it as a tester, with `concurrency=4` and a call that held the GIL for 40 s. Three tasks reached the idle loops' open polls,
expired unread, and used their attempts.

The backup process learned of a task only once its loop had read the reply, which needs the GIL.

Each loop now publishes its open dequeue, or completion with `next`, before each attempt, and a thread publishes a heartbeat. When the
heartbeat is a third of the visibility old, the backup process repeats the call under its request ID and refunds what it has delivered.
Extending was rejected: the repeat of an empty dequeue can deliver a new message, which the worker never learns of, and a refunded task can go
to a worker that is able to run it.

A refund must never hit a task that a handler has. The backup process writes a claim, and acts only if the call is still open one poll
later. The worker closes the call and then reads the claim, and refunds a claimed task itself.

The costs: a thread that wakes ten times a second, a record for each attempt, and no `next` in a completion with over 6 KiB of follow-ups,
which would not fit in the record. Without a backup process (an `SSLContext`, or not Linux), the bug remains.

Tests: `test_delivery_to_another_loop_is_refunded_while_the_gil_is_held`,
`test_worker_does_not_handle_a_task_that_the_backup_process_has_claimed`.
