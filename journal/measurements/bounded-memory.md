# Checking that memory is bounded

- Date: 2027-01-08
- Summary: Real servers with 1 GiB heaps under large buckets, and the memory estimates against heap histograms.

The paged table had run only in the simulation, where CPU time is free and memory is whatever the estimates say. `wayline bench-capacity`
puts it on three real servers with 1 GiB heaps. [The figures of earlier releases](earlier-releases.md#memory) have the method and the final figures.
The machine had 32 cores and a load average of 15 to 190, and every figure is one run. Memory figures do not depend on that load. Times do,
so each p99 has a control from the preceding 12 s.

## What the first runs found

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| A purge of 20M delayed messages delayed everyone | 54 partitions each removed 256 KiB of rows in every commit, which saturated the loops | Each loop removes 20,000 rows a second in all; a partition's pages start at 16 KiB and double | Others' p99 206 → 1,125 ms, at a load of 90 | 210 → 221 ms at a load of 30; in `packed`, 314 → 448 ms at 70 |
| 100,000 deleted queues filled the budget in `objects` | A partition's root stayed cached for 12 minutes, open or not | A closed partition's root leaves after 6 s, as a key's does | Live 139 → 439 MB | 68 → 96 MB |
| A server with 250,000 deliveries did not report its status within 2 s | The oldest message's age came from a sorted copy of all deliveries | A multiset of their ready times | Timeout | Answered |
| The heap held 100 MB that no estimate counted, during that purge | Every root could merge at once, and each merge held its 4 MiB segment as row objects | A merge encodes blocks as it goes, and reserves its buffer from a sixteenth of the heap | Live 209 MB | 119 MB, together with the paced purge; not measured alone |

Most of the growth that remains with deleted queues is each loop's cache of 20,000 catalog entries, which the benchmark does not subtract.

## The estimates against heap histograms

The measured size is the growth of live memory from an empty to a full cluster, divided by the number of items.

| Item | Estimate | Measured | Decision |
|---|---|---|---|
| A lease in `objects`: `ROOT_MEMORY_BYTES` and one row | 3,747 B | 2,837 B | Kept |
| A lease in `packed`: `ROW_OVERHEAD_BYTES` and its entry | 638 B | 397 B and 438 B in two runs | Kept |
| A delivery with a row of its own | 652 B | 375 B to 566 B in four runs | Kept |
| An inline paged row: a delayed message of 95 B | 190 B, from the next commit on | 400 B of objects, besides its data | Counted at once, with 400 B more |
| A batch of 100 deliveries in one row | One row | 100 rows, once a partial acknowledgement, an extension or an expiry splits it | The dequeue reserves a row for each message |

The first three are too high by 15% to 75%, which suits a budget that must also take a lost server's roots. The last two were too low. A
batch's split cannot be refused, so only the dequeue can pay for it; a server therefore admits as many deliveries as it did without
batches. With the higher estimate, the inline rows of many idle shards could fill the budget for good, so a full server flushes them early.

A Bloom filter was kept in its protobuf list, whose array grows by half; 6.7M rows had 20 MB of `long[]` where their filters need 13 MB. It is now copied to an exact array.

**A wrong guess.** Small rows should crash a server: 200 callers that each enqueue 10,000 empty messages with distinct delays offer 2M rows,
or 1 GB. One server with a 1 GiB heap survived that for a minute even before the change, and took 11.9M messages; after it, 14.2M, under a lower load.
The estimate was corrected for the histogram's sake, not for a crash.

**A wrong test.** The first small version for CI required live memory within 1.5 times that of a tenth, for 600,000 delayed messages. It got 43 → 86 MB, because the
queue grew from 19 to 91 partitions in between, and each had unflushed rows. At that size memory follows the arrival rate, so
the ratio is tested with dead letters and keys, and delayed messages with more than the heaps could hold as objects.

## Upgrading large and busy buckets

On MinIO, a 0.1.0 server took 800,000 tasks of one held 1,000-byte key, wrote a 512 MB segment, and could not load it after a restart. The new
server, on the default heap, answered after 53 s at a load of 190, and then dequeued, purged and deleted. Its largest object had 16.9 MB, and its
first call after another restart took 0.9 s. The conversion was one task that stalled the loop for 19 s, in which peers would have taken the root over and stalled in turn. It now
runs in steps of 4,096 entries, and drops each old entry as it converts it. `LargeSegmentTest` covers that with an 82 MB segment.

The 0.1.0 load generator, with its own client library, ran `smoke.json` at 100 cycles a second for 100 s against `wayline dev --store-faults`. The 0.1.0 servers and their store were
killed under load, and the new ones started on the same data directory. Its checker found no violation in 193,900 events in `packed` and 210,316 in `objects`.

## What remains

- One of three failovers with 20M keys in `packed` took 3.8 s from the kill, at a load of 100; the others took 0.7 and 0.9 s. A new owner reads all request records of a shard before it answers, and the servers had 280 MB of them.
- While 400,000 leases were taken over, the renewals had a p99 of 4.6 s at a load of 100, and 0.7 s at 20. The new owners decode every resident row first.
- A purge writes a tombstone for each row, so stored bytes rise by 5% to 20% before merges free them. By the limit above, 20M rows need about three minutes on six loops; no run waited for that.
