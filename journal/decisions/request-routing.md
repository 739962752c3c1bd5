# A request ID must meet its record in any partition

- Date: 2027-01-08
- Summary: A retry finds its request record whatever the queue's partition count has become.

## Problem

A request's record is in the partition that applied it. Two cases chose another partition, and missed it.

- Release 0.1.0 took `partition` modulo the queue's count, and its successor modulo the highest count. A retry of `partition=6`
  on four partitions got the ID `2-2` after `2-1`, or `6-1` once the queue had grown. Dequeues missed their deliveries in the same way.
- With a `partition_count`, a task's key selects the partition. Of 17 different enqueues with one request ID, 8 were applied.

## Options

| Option | Verdict |
|---|---|
| Go back to the modulo of 0.1.0 | Moves the fault to the next upgrade, and no consumer could name a partition that was added |
| After a redirect, also look for the old record | Misses the queue that has grown, where nothing redirects |
| **Ask the old partition first, and remember that it has no old records** | Chosen. Only a chosen ID asks, once for each loop and partition |
| Route every chosen ID by its hash alone | A retry across the rolling upgrade would miss its record |
| **Reserve a chosen ID in the partition of its hash, then go on as before** | Chosen. One more write for an enqueue with a chosen ID and a `partition` or `partition_count` |

Both steps are flags on `update_queue`, so a server of the previous release answers them as it answers that command.

Generated IDs take neither step: they did not exist in 0.1.0, and a library never uses one for two requests. Reserving them would send every
enqueue of a queue through one partition. `expected_version` stays outside the fingerprint, because the released CLI reads it again when a command is repeated.
