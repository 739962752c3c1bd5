# A restore to fewer shards blocked a group for ever

- Date: 2027-01-10

A model, testing the operator's tools, restored a group whose queue had grown and shrunk again. Every call for the group timed out, and its follow-up never came.

**Cause.** A retired partition keeps its count record, which has the group's done messages. The conversion mapped it by its index, to a shard that the new bucket does not have. Each round then retried that member without end.

**Fix.** `CountRecordMerger` adds the records of retired partitions to partition 0's, at the member and in the group root's copy. Their follow-ups in transit go to partition 0's root too. The conversion no longer writes shards beyond the count.

| Other option | Why not |
|---|---|
| Give those partitions roots of their own | The queue's first partitions would leave the shards for good |
| Keep the index, in a shard that exists | When the queue grows again, its partition would have the same row key at the group root |

**Cost.** A conversion keeps the count records of each partition 0 in memory until its end.

**Test.** `RecoveredPipelineTest.groupCountsTheMessagesOfRetiredPartitionsAfterARestore`.
