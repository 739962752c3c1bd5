# `ListMessages` denied a deleted queue that `GetQueue` reported

- Date: 2027-01-09

A model found this as a tester. For 30 s after a task had returned to a deleted queue, `GetQueue` counted it, and `ListMessages` answered `NOT_FOUND`.

**Cause.** [An earlier fix](interrupted-delete-hides-queue.md) made only `GetQueue` ask the partitions of a deleted queue.

**Fix.** Both calls now share that check. A listing of a deleted queue costs one more round to its partitions.

**Test.** `QueueAdministrationTest.deletedQueueIsListedOnlyWhileAMessageWaitsInIt`.
