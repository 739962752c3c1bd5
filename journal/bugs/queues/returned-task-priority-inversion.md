# A returned `low` task kept its key from a `high` one

- Date: 2027-01-09

A model found it on real processes. After a dequeue of a `low` task timed out, 32 `normal` messages overtook a `high` task of the same key.

**Cause.** Since [returned tasks wait for their priority](freed-task-overtakes-priority.md), they keep their key's lock for longer.
Only the arrival of a higher task preempted them, and only at feature level 3. A task that arrived during the acquisition was missed.

**Fix.** `Backlog.resolvePriorityInversion` also runs when a task is returned or loaded. After a load, and below level 3, where a key has one lane, the task inherits the higher priority.

**Cost.** A task that inherits a priority still goes before the higher one.

**Test.** `BlockedPriorityTest.returnedLowTaskDoesNotDelayAHighTaskOfItsKey`.
