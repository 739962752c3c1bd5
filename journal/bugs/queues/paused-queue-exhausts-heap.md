# Enqueues into a paused queue exhausted the heap

- Date: 2027-01-10

**Found by** a model that tested deliveries on real servers. In `objects`, workers waited on a paused queue while producers enqueued single tasks of 4,000 bytes. A server with 256 MiB exited with `OutOfMemoryError`
after about 37,000 tasks, without one `OVERLOADED`. A full shared limit had the same effect.

**Cause.** An enqueue starts the claim for an idle consumer while its item is written. Without a quota every waiter looked idle, the claim then failed, and the task stayed a resident ready row.
Its body was not counted, and such rows were freed only while no consumer waited.

**Fix.** No claim starts early under a pause or a limit. The bodies of ready rows are counted. A queue beyond its share also frees its ready rows while its consumers wait for a quota, which covers those that 0.5.0 stored.

**Test.** `HeapEstimateTest`, with `PAUSE` and `FULL_LIMIT`. It runs the simulation in a JVM of its own, and compares the counted bytes with what the servers' end frees after a collection.
Before, 1,500 tasks retained 16 MB, of which 2.4 MB were counted.

**Wrong guess.** After the fix the test still showed 3 MB more than a later measurement, which went away within 100 s, so it now waits that long. What remains uncounted is 2.5 MB, with 10 tasks as with 4,500.

**Cost.** In `objects`, an idle queue with a shared limit acquires a single task's key after the item's write instead of during it, as one with `max_in_flight` always did. A prefetched task pays two additions to its root's counter.
