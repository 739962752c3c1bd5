# After a recovery, new queue settings and key policies were ignored

- Date: 2027-01-09

**Found by** a tester, a model, on real processes: one of two store endpoints restarted from an old disk, and `recover` exited with 0.

**Symptom.** `ConfigureQueue` with `max_in_flight=1` succeeded, but a dequeue delivered 5 messages. A queue whose deletion was lost refused every enqueue. Under a new `history_count` of 10, keys kept 2 of 5 new versions.

**Cause.** The versions of catalog entries and of the policies did not start above the generation's floor. Partitions and keys that had not gone back held higher versions, and took the new ones for old.

**Fix.** Both now start above the floor. That alone would replace a partition's entry with one of a smaller span, and strand the messages above it. So at a queue's first use in a generation, the catalog adopts the entry of partition 0 if that is newer.

**Search.** Tokens, state versions, sequences, outbox numbers, move totals, tally revisions and quota terms already use the floor.

**Cost.** After a restore or a recovery, the first use of each queue takes one more commit. If a server of 0.3.0 owns partition 0, it reports no entry, and only the version rises.

**Mistake.** The first test of the policy passed without the fix, because each write met policies that were not yet confirmed, and kept every version.

**Test.** `CatalogRollbackTest`.
