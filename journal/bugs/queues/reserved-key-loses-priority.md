# Lower priorities overtook a task whose key was only reserved

- Date: 2027-01-09

A model found it on real processes, in both layouts. A released key was reserved for an idle queue, and another queue delivered a `low` message before its `high` task of that key.

**Cause.** A reservation delayed empty replies, but not [lower priorities](freed-task-overtakes-priority.md).

**Fix.** `BlockedTasks` treats a reservation as a first check of the key.

**Cost.** Such a dequeue waits for the reservation's end, for at most 1 s.

**Test.** `BlockedPriorityTest.highTaskOfAKeyReservedForAnIdleQueuePrecedesALowerPriority`.
