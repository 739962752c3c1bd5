# Tasks of held keys starved the lower priorities

- Date: 2027-01-09

A model found it on real processes. While `high` tasks of held keys arrived at 200 a second, a consumer got 11 ready `normal` messages in about 12 s.

**Cause.** Lower priorities [wait for the first check of a key](freed-task-overtakes-priority.md). The limit of 1 s applied to each check, and a check was nearly always open.

**Fix.** `BlockedTasks` charges [the checks](reservations-withhold-ready-messages.md) to a leaky bucket of 1 s, which drains by 100 ms a second. Nothing waits for a check while the bucket is full.

**Cost.** A free key's task can be overtaken during its check while the bucket is full, or once the check has taken 1 s. That stays open: waiting for every check was the attempt that starved the others.

**Tests.** `BlockedPriorityTest.arrivingTasksOfHeldKeysStarveNoPriority`. `highTaskPrecedesALowerPriorityDespiteASlowCheckOfItsKey` is the expected failure.
