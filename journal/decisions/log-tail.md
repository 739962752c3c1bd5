# A log's tail of at least two seconds

- Date: 2027-01-10
- Summary: A saturated loop checkpointed each root twice a second. A tail that follows the time saves a quarter of the written bytes, a third of the writes, and 4 to 21% of the CPU time near the highest rate.

## Problem

On three servers of 2 cores, a cycle wrote 25.7 KB and took 0.33 ms at 12,000 cycles/s, but 31.3 KB and 0.38 ms at 15,400 (one run each). A cycle should not cost more at a higher rate.

Each root is flushed and checkpointed once in 12 MiB of its loop's log, which is half a second at that rate. A follow-up lives about as long, and longer once the servers lag. So most were flushed,
read back, and left dead space for an evacuation, and more of them the further the servers fell behind.

## Options

| Option | Verdict |
|---|---|
| A larger tail for every log | Not built. A lightly loaded server's successor would replay more, for no gain |
| **A tail of 2 s, if that is more than 12 MiB** | Chosen. It is at most 3.75 MiB for each root, so that a flush stays short, and a 32nd of the memory for roots (38 MiB by default). A log under 6 MiB/s is unchanged |

## Measurement

`peak.json --layout packed --server-cores 2 --rate-factor 1.85 --ramp 30 --warmup 42 --duration 24`: 14,800 cycles/s on an otherwise idle machine of 32 cores (AMD EPYC). One build ran both settings in turn, twice. No run had a violation.

| Tail | Meets the limits | CPU ms a cycle | Wait p50 / p99, ms | KB a cycle | Writes/s | Reads/s | $ per million |
|---|---|--:|---|--:|--:|--:|--:|
| 12 MiB | No | 0.392 | 387 / 1,764 | 31.0 | 637 | 3,130 | 0.31 |
| 2 s | Yes | 0.310 | 168 / 477 | 21.6 | 433 | 2,321 | 0.21 |
| 12 MiB | Yes | 0.344 | 183 / 524 | 28.2 | 656 | 2,965 | 0.31 |
| 2 s, with 1% of steal time | Yes | 0.330 | 183 / 811 | 21.9 | 428 | 2,436 | 0.22 |

The counts are steady, and the times are not: the pairs differ by 21% and by 4%. One server with two loops on a busy machine, side by side with its control, saved 18% of the bytes but only 2% of the CPU time,
and had a wait p99 of 479 against 390 ms.

A young generation of 45% of the heap with a tenuring threshold of 2, on top of the longer tail, took 0.354 ms in one run, and was not kept. About 150 MB survive each collection with either tail, and its pause is 70 to 100 ms.

## Cost

The successor of a saturated server replays up to three times as many bytes. That was not timed. The fleet's loops write about 6 MiB/s, so their tails grow by little.
