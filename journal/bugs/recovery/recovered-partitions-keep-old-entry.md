# After a recovery, partitions kept the settings that the catalog had replaced

- Date: 2027-01-09

**Found by** a tester, a model, on real processes: the shards went back to before the deletion of 60 queues, the catalog did not, and `recover` ran.

**Symptom.** Each queue acknowledged an enqueue, but only 4 to 7 were listed. The search for the same mistake found that a `max_in_flight` of 1 was ignored after such a rollback.

**Cause.** The catalog had already announced its entry, and did not do so again. A partition that went back sent its old entry to its retiring partitions, which put it into the loops' caches, so no call asked the catalog.

**Fix.** If an open partition lacks the catalog's deletion or settings, `CatalogRepair` marks the entry as unannounced. The first server that loads the catalog sends it to the partitions, a second later.
An announcement purges nothing, so an enqueue before it is kept. A deleted queue whose partitions have messages, also ones that came back, is listed again after 30 s (`QueueReopener`).

**Cost.** `recover` keeps a second entry for each queue in memory.

**Tests.** In `CatalogRollbackTest`, `deletedQueueIsListedAfterAnEnqueueToPartitionsThatWentBack` and `partitionsThatWentBackFollowTheSettingsOfTheCatalog` failed without the fix, in both layouts.
