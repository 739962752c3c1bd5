# After a recovery, a doubling made a retried enqueue apply twice

- Date: 2027-01-10
- Summary: In a restored or recovered bucket, a request that names shards beyond the bucket's index limit raises that limit, so all its attempts start at one partition.

A model, as tester, found it on real servers: 20 request IDs added 32 messages. The producer had its `partition_count` from a bucket that had doubled,
the bucket was recovered with fewer shards, and the count doubled again between the attempts. A `partition` from a hint did the same to enqueues and dequeues.

**Cause.** A count or partition beyond the catalog's shard index limit was mapped to the first shards. That limit rises, so the retry started at another partition and missed the record.

**Fix.** The mapping depends only on the number and the format. If it leads beyond the limit, the frontend first has the catalog raise the limit (`PartitionCaller.reserveShards`), but not the count.
The shard then has no keys and a retired partition, as after a halving, and records a redirect. Nothing new is stored, and 0.5.0 reads that state.

| Rejected option (none was built) | Why |
|---|---|
| Refuse such a request as not applied | Both libraries keep the count for all attempts, so a call would fail after each restore, and a consumer would keep its partition for ever |
| Put the generation into both numbers | The libraries of 0.5.0 would no longer find a single task's server. A number that a caller made up would still change its meaning |
| Delay doublings after such a request | One outdated consumer would stop all growth |

**Cost.** The limit never falls, and scans, key expiry and backups visit every shard below it. After a restore that is at most what the old bucket had. But in such a bucket, a caller that makes up one of
the 4,096 numbers from 2^30 on as `partition`, or a count's code, can raise it to 4,096, and each scan then writes every shard: three idle simulated servers made 4,485 writes in the next five minutes, in place of 320, and 290 in each of the two periods after that. Below feature level 4 such a request gets `UNAVAILABLE`.
A server of 0.5.0 still uses the old mapping, so such a request can be applied twice if its attempts reach both releases.

**The first version raised the limit in every bucket.** A second model, as tester, sent one enqueue with `partition_count=104096000` to a bucket with a key policy:
keys expired minutes late, and the idle cluster made about 1,000 writes a second. Only a bucket with a generation above 0 can meet outdated numbers, so only that raises its limit now.
Any other confirms its limit with the catalog and maps the number to its first shards, as 0.5.0 does.

One case stays open, with numbers that the bucket never returned. At generation 0, such a request can be applied twice if a doubling between its attempts makes its number valid.
In a restored or recovered bucket, [the cluster's size bounds the limit](made-up-number-reserves-all-shards.md).

**Tests.** `OutdatedPartitionNumberTest`, of whose 10 cases 8 failed before. The tester's script now adds 20 messages. Those cases run on a restored bucket. `.madeUpNumbersReserveNoShardInABucketThatWasNeverRestored` fails with the first version.
