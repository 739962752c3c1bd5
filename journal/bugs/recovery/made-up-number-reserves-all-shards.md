# In a restored bucket, one made-up number reserved 4,096 shards

- Date: 2027-01-10
- Summary: A request may raise the shard index limit only to 8 shards for each loop of the cluster. Beyond that it has no effect, and its client gets a valid number.

A model found it as a tester of [the fix for outdated counts](outdated-partition-count-duplicates-enqueue.md), which caused it. Scans then visited every shard for good, so keys expired minutes late, and an idle cluster made about 1,000 writes a second.

**Cause.** A restored bucket cannot tell a number of its predecessor from a made-up one, and reserved shards for both.

**Fix.** A cluster gives each loop at most 5 shards by itself, so `PartitionCaller.reserveShards` reserves at most 8 for each. For a higher number it confirms the limit with the catalog. The limit never falls, so no attempt of that request was applied.
An enqueue then gets `OVERLOADED` with the queue's `partition_count`, which both libraries use for their next call. A dequeue gets a hint.

| Rejected option (none was built) | Why |
|---|---|
| Map a number beyond the bound to the first shards | The bound rises while servers start, so a retry would be applied twice again |
| A fixed bound | One that admits large clusters still reserves 1,024 shards in a small one |
| Store the old bucket's limit | A backup or a rollback can precede the growth |

**Cost.** After a restore into a much smaller cluster, an enqueue with the old count fails once its retries end, unless servers join meanwhile. One that names an old `partition` keeps failing. A made-up number below the bound still reserves its shards.

**Test.** `OutdatedPartitionNumberTest.numbersBeyondWhatTheClusterCanUseReserveNoShard` failed before. It was not run on real servers.
