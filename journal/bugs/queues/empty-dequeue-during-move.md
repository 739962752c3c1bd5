# A dequeue was empty while a task moved between partitions

- Date: 2027-01-09

A model found this as a tester, in 3 of 150 trials with stalling links between servers.

**Cause.** The search asked each partition once. The move's destination answered before the arrival, and its source after the confirmation.

**Fix.** The replies carry the move totals. If a source has sent more than its destination had received, the search asks all partitions again. Once is enough, because no message moves twice.

**Cost.** Larger replies, and a second round in that case. Servers of 0.3.0 send no totals, and search as before.

**Test.** `PartitionSearchTest.dequeueFindsATaskThatMovesDuringTheSearch`.
