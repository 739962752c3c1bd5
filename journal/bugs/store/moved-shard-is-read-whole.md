# A moved shard was read whole

- Date: 2027-01-10

A model found it in the runs of twelve servers near their capacity: the new owners of 16 shards read 1.7 GB in 3 s, and calls waited for seconds.

**Cause.** While the cache had free space, each miss of a key's state read its whole object. Concurrent lookups in a segment also each read the 512 KiB after their own block.

**Fix.** `ReadAheadBudget` paces the first by the misses, and `SegmentFetcher` aligns the second. A new owner makes about a quarter more read requests in its first minute. [The decision](../../decisions/shard-takeover.md) has the figures.

**Test.** `MovedShardReadsTest`, which was an expected failure, and `RootContentTest.concurrentLookupsReadEachBlockOnce`. The first now reads 4.8 times the values' bytes against its limit of 5, of which the load is 3.8.
With ten other seeds it read 4.65 to 4.87 times nine times, and 5.19 once.
