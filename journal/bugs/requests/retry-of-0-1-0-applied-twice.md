# A retry of 0.1.0 was applied twice after the migration

- Date: 2027-01-10
- Summary: Named partitions, purges and redrives look for their records of format 1 again.

A model found it by reading the history. The [migration at one stop](../../decisions/migration-of-old-buckets.md) had removed two searches with their tests, and the manual told users to stop their clients instead.

| Request of 0.1.0 | What its retry did |
|---|---|
| An enqueue or dequeue with a `partition` above the queue's count | That release took it modulo the count, and later ones take it modulo the highest possible count. So it missed its record, and added or delivered again |
| A purge or redrive | That release recorded it only in the partitions. So the catalog gave it the present partitions, and a purge removed newer messages from those that the queue had gained |

**Fix.** `Format1RecordSearch` first asks the queue's initial partitions for such a record, and remembers the roots that have none. It uses the fields of 0.4.0, which answers them too.
An owner of 0.5.0 ignores them, so the bug remains beside it if 0.5.0 has migrated the bucket within the last six minutes.

**Cost.** One more commit for the first such request on each loop and root. It concerns only a chosen ID with a partition beyond the initial ones, in `objects` or a queue from 0.1.0, and a purge or redrive of a grown queue.

**The fix caused a bug.** A tester (a model) damaged partition 0 of a new bucket, and calls that named partition 2 failed, because the search asked partition 0. It now runs only in buckets from before 0.3.0, as `RequestIdTest.requestOnALaterPartitionDoesNotNeedTheFirst` shows.
In those, such a call still needs its initial partition once for each loop.

**Wrong guess.** A later test had given the purge a record in the catalog. The source of 0.1.0 shows that it has none: `open_queue` ran without `applyOnce`.

**Tests.** `RequestIdTest.retryWithAHighPartitionMeetsItsRecordOfFormat1` is back, and now gives its records the checksums of 0.1.0. So is the case without a catalog record in
`QueueAdministrationTest.retryOfAPurgeThatFormat1HasRecordedSparesLaterPartitions`. Both failed without the fix.
