# A purge that was refused as not applied deleted messages

- Date: 2027-01-09

A model found this as a tester. A `PurgeQueue` that reused the `request_id` of an enqueue got `REQUEST_ID_CONFLICT` with the outcome `not_applied`, and 30 of 41 messages were gone.
A refused `DeleteQueue` deleted the queue. `RedriveQueue` and `DeleteMessages` had the same fault.

These calls go to the catalog and then to all partitions at once. Only the partition with the enqueue's record refused, and the frontend passed its refusal on although the others had applied their parts.

`RequestIdCheck` now asks every partition for the ID before the first change. Any failure after that, a conflict included, is `OUTCOME_UNKNOWN`. Such a conflict needs two concurrent requests with one ID,
a record of a later step alone, or a partition on a server of 0.3.0, which ignores the question. A retry of a request that some partition has applied skips the refusal.

Giving these calls records of their own would have been simpler, but the reused ID would then purge the queue where a conflict is promised.

The check costs each of the four calls two more commits in sequence, one on the catalog and one on every partition. While a partition is unavailable, a first attempt now changes no other one.

The other calls on several roots were read for the same fault. `Ack`, `Nack` and `Extend` report each receipt by itself, and a transient failure of one of several roots as unknown. `ConfigureQueue`, `CloseGroup` and `CancelGroup`
report unknown after their first commit. `Complete` had the fault, with its holds on groups; see [its file](../groups/refused-completion-keeps-hold.md). A refused `Enqueue` or `Complete` can still create an empty queue, as any first use does.

`QueueAdministrationTest.callWithTheIdOfAnEnqueueChangesNoPartition` fails without the fix, in both layouts.
