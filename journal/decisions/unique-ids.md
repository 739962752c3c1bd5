# Storing unique IDs

- Date: 2027-01-08
- Summary: Unique IDs are paged rows of a queue's first partition.

An ID must be checked and stored atomically with its message, across failovers and changes of the partition count, and take no memory.

## Where

| Option | Why not |
|---|---|
| In the partition that the ID's hash selects | The mapping changes when the queue grows or shrinks, so the IDs would have to move |
| In a key for each ID, which then relays the message | Two commits in sequence, and in `objects` an object for each ID |
| In partition 0, which is never retired | Chosen |

Only the enqueue is confined to partition 0. Its messages then move to other partitions like any backlog. On the virtual clock, `JobCycleModel --layout packed --unique-ids --enqueue-batch 1000 --seconds 15`
reached 7,849 of 8,000 cycles/s in its last 5 s, with the busiest loop at 44%. Single enqueues and `objects` were not measured.

The IDs are paged rows of the root's table. Lookups run first in, first out, so two concurrent enqueues of one ID cannot both miss it. Ended groups use the same class, `RetainedRows`.

An ID outlasts a purge and the queue's deletion: a scheduler that repeats tonight's enqueue should not restart a run that an operator has just purged.

## Removal

An index by expiry would double the rows and the writes. Instead the root scans its IDs whenever the mean of their expiries has passed. With equal durations, a scan
removes half of what it reads, so each ID is read about twice.

The test of this counts rows, not bytes: after every ID had expired, 482 KB remained in an idle `objects` root.
