# A change of layout stranded the follow-ups for a deleted queue

- Date: 2027-01-09

A model found this by reading. The conversion stored follow-ups in transit in the first partition of their destination. In `objects`, servers load only the partitions that the catalog lists. So
follow-ups for a deleted queue waited until a client happened to use that queue, and neither `ListQueues` nor their source's `outgoing_count` showed them.

The first guess was a queue without a catalog entry. That cannot happen, because a completion creates the entry before it commits. A deleted queue has an entry, but no partition.

Follow-ups now stay with their source partition, as in a running cluster, and those of a group go to a home of groups. Servers load both by themselves. The fix costs nothing.
`LayoutConversionTest.followUpsInTransitReachADeletedQueue` shows it.
