# After a recovery, intact partitions were stranded, and a change of layout dropped them

- Date: 2027-01-09

**Found by** a tester, a model, on real processes, as variations of [an earlier bug](catalog-versions-repeat-after-recovery.md). One of two store endpoints restarted from an old disk.

**Symptom.** Four of six queues reported no message, although 20 to 60 were intact, and those survived a purge. A backup of a recovered bucket delivered 40 messages in its own layout and none in the other.

**Cause.** The earlier fix was too narrow: the catalog asked only partition 0, which can go back with it, and only at the queue's first use, which a backup does not wait for.

**Fix.** `recover` reads every root anyway. `CatalogRepair` now gives the catalog the newest entry that any partition has, with a span that covers every open partition.
A change of layout fails on a backup whose catalog was not repaired, such as that of a bucket that 0.3.0 recovered. The request to partition 0 stays, for a recovery without listings.

**Missed case.** The first fix left a deleted queue's span alone. Another tester showed that the messages of its partitions that went back then survived a second deletion (`secondDeletionRemovesThePartitionsThatWentBack`).

**Rejected.** Asking every possible partition at first use would create 256 roots for each queue in `objects`.

**Cost.** `recover` keeps one entry for each queue in memory, and reads the catalog twice.

**Tests.** In `CatalogRollbackTest`, `intactPartitionIsDeliveredAfterTheCatalogAndPartition0WentBack`, `retiredPartitionIsDeliveredAfterItWentBack` and the two `changeOfLayout` tests failed without the fix.
