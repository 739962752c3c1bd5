# The reads of a shard's new owner

- Date: 2027-01-10
- Summary: Two thirds of a takeover's bytes were whole objects that were read ahead for single checkpoints. Read-ahead now follows the misses, and the lookups in a segment share their ranges.

## Problem

[Moves near capacity](moves-near-capacity.md) cost up to 100 MB for each shard. I traced every store request of `JobCycleModel --layout packed --rate 1300 --cores 1 --shards 12 --slowdown 1.5 --enqueue-batch 250`,
with a cache of 200 MiB, while it lost one of three servers at second 60. Four shards moved:

| From the loss, ms | Requests | MB |
|---|---|--:|
| 0 to 310 | Each root up to five times | 7 |
| 0 to 300 | The lost server's log, by both survivors, in three or four rounds; then the fence | 22 |
| 210 to 345 | Resident rows and request records, in one round | 3 |
| 345 to 410 | The first CAS, of 1 MB, beside a flush | |
| 600 to 800 | The indexes and blocks of keys | 9 |
| 600 to 4,000 | **Whole objects of about 1 MB, each for one checkpoint of 1 KB** | 79 |

Only the last two rows grow with a shard's age. Objects above 64 KiB share the server's transfer window, so they also queue before the reads that a call needs.

## Options

| Option | Result | Verdict |
|---|---|---|
| No read-ahead | [A cold start on SeaweedFS](../measurements/server-speed.md) made 3,104 cycles/s against 7,457 | Rejected earlier |
| A fixed rate in bytes | Not built again. It is too low for that cold start, or too high for a takeover | |
| An object is read after enough misses of its own | Not built. With even traffic, all objects reach that count together | |
| **Each miss earns 32 KiB of read-ahead, after the first 256** | Below | Chosen, for keys' states in shards. Messages are read in order, so they keep their read-ahead |
| **A lookup reads the aligned 512 KiB around its block** | 2,000 concurrent lookups in a segment of 43 KB, with ranges of 8 KiB, read 794 KB before, and now at most the segment | Chosen |

32 KiB cost about the CPU time of one request, so read-ahead at most doubles what the misses cost anyway. Under ten misses a second for each loop earn nothing.

| The model above, one seed, without the aligned lookups | Before | Paced |
|---|--:|--:|
| MB read in the first, second and third second | 79, 27, 11 | 41, 1.5, 1.1 |
| Cores in the first two seconds; 0.79 before the loss | 1.01, 1.00 | 0.90, 0.91 |
| Reads a second, 4 to 8 s after the loss | 127 | 198 |

The model's wait p99 stayed at 1.8 s, of which its clients take 1.5 s to leave a silent server.

## On real servers

The question: do the bytes fall as in the model, and do calls recover sooner? Both changes ran against their parent at the same time, on 16 cores each of a virtual machine with 0.2% of steal time.
Each had three servers of 2 cores, 15,000 TLS connections, 2,800 cycles/s and no ahead-of-time cache. One server was killed after 98 s. **This is one pair,** and the generators were saturated by handshakes for 3 s after the kill.

| | Parent | Both changes |
|---|--:|--:|
| MB read in the first 5 s; in the next 35 s | 374; 192 | 146; 271 |
| Reads in the first 5 s; in the next 35 s | 1,983; 9,299 | 2,668; 11,502 |
| The servers' CPU time in the first 5 s, s | 18.2 | 17.1 |
| Cycles in the first 3 s | 5,669 | 7,167 |
| Recovery by the bench's rule, s | 3.5 | 1.6 |
| Highest wait p99 of a second, s | 2.9 | 3.3 |

## What remains

- A shard still costs about 10 MB, half of it the log, which each survivor reads whole. Its first commit follows about eight store requests in a row, or 0.4 s.
- A cold start makes more reads for longer. I did not repeat the one on SeaweedFS.
- **The machine at half speed is not explained.** In the model (`--servers 4 --cores 1 --shards 24 --rate 640 --slowdown 10 --first-server-slowdown 2`), the wait p99 of 2 s peaked at 1.0 s with and without these changes,
  and was below 0.5 s after 8 s. The real runs with 3 to 5 s had twelve servers near their capacity, and I did not repeat them.

## Two other expected failures

- `KnownCapacityIssuesTest.concurrentRepeatsOfManyUniqueIdsSucceed` now has two of its eight enqueues done after 16 to 19 s in four seeds, where 30 s were not enough. It asserts that, and expects to fail only at one attempt's 10 s.
- `DelayedBacklogTest.drainNeedsNoReadForEachMessage` fell below its 3,000 reads in `objects`, by chance: seven seeds had 1,137 to 3,330 reads without these changes, and 1,497 to 2,598 with them. Only `packed` keeps the mark, and `objects` must stay below the limit.
  There the counts were 2,331 to 6,843 and 2,345 to 7,275, close to the test's other limit of 7,500.
