# During the upgrade, a new server stored a field that 0.3.0 refuses

- Date: 2027-01-09

A model found it as a tester. One of two servers was upgraded, and a queue with a backlog gained partitions. When its root passed to the server of 0.3.0, every call on it got 503; in `packed`, that is a whole shard.

The [fix of the oldest age](../queues/oldest-age-after-nack.md) stored `last_backdated_sequence` without checking the feature level. Below level 3 it now stays in memory. So if a partition
receives old runs during the upgrade and then changes its owner, `oldest_age_ms` can be too low until they reach the front of their lane.

The simulation's old servers run the present code, and so accepted the field. `BucketInvariants` now checks every commit below level 3 against the field numbers of 0.3.0 (`Release03Schema`).
With that check, `Release03SchemaTest` failed in both layouts. It found no other such field in 75 upgrade seeds.
