# Spreading batches and backlogs

- Date: 2027-01-08
- Summary: Batches and backlogs move to other partitions exactly once, with their IDs.

## Problem

With a call for each task, three servers of four cores carried 8,000 cycles/s. With batches of 1,000 they finished 5,600, at a median wait of 4.5 s and half of their
CPU time. A new client states one partition, a batch was never redirected, only arrivals made a queue grow, and messages never moved. So one loop delivered nearly everything.

## Steps

The virtual clock with CPU costs, 8,000 cycles/s in batches of 1,000, each from a new client. One run each, before keys were acquired ahead of the workers.

| Build | `objects`: cycle p50 / p99, ms | `packed` | Commands a cycle, `packed` |
|---|---|---|--:|
| An overloaded partition redirects batches; a backlog counts as load (4cc7f3f) | **448 / 698** | 547 / 1,089 | 7.7 |
| Every batch is split by key, and its parts move (c6dbc54) | 602 / 939 | **380 / 653** | 5.1 |

I expected splitting to win in both layouts, because it smooths each loop's load. In `objects` it only adds a commit and an item write before the key's acquisition, and
a partition's idle workers absorb a batch well enough. So `objects` splits only a batch above a second of a partition's capacity (acd4d1e); c6dbc54 is the other design. In `packed` the
move replaces the protocol between two roots, which costs more than it does.

Acquiring keys ahead does not change that. With it, for three seeds and the seconds 10 to 15:

| Layout | Batch | Cycle p50, ms | Cycle p99 | Busiest loop |
|---|---|---|---|---|
| `packed` | Stays whole | 670, 695, 705 | 1,384, 1,284, 1,336 | 61 to 66% |
| `packed` | **Is split** | 380, 390, 376 | 622, 643, 717 | 42 to 43% |
| `objects` | Stays whole, and only an overloaded partition redirects it | 473, 458, 451 | 896, 967, 960 | 72 to 86% |
| `objects` | Is split | 588, 603, 588 | 889, 981, 899 | 57 to 69% |
| `objects` | **Stays whole, and is always redirected by its hash** | 454, 476, 457 | 818, 943, 997 | 65 to 73% |
| `objects` | Stays whole, with 17 to 21 partitions in place of about 10 | 483, 530, 484 | 973, 1,026, 995 | 64 to 83% |

With 400,000 stored tasks in `packed`, seconds 0 to 5 had 7,290 cycles/s and a median gap of 626 ms between a worker's tasks without moves, and 10,580 and 244 ms with them. Seconds 5 to 10 had 13,560 and 125 ms.
The same commit made a lane read ahead before it runs dry, which I did not measure by itself.

A fast producer made a queue in `objects` grow to 69 partitions on 12 loops, and `enqueue-batch` to 106. The count is now at most two for each loop.

## On real servers

Separate machines with small payloads and a slow network, cold servers of four cores, 30,000 TLS connections (3,000 plain ones for the burst), one run each.

| Run | Cycles/s | Wait p50 / p99, ms | Note |
|---|--:|---|---|
| `packed`, batches, without moves | 8,000 | About 510 / 1,200 | |
| `packed`, batches, with moves | 7,993 | 310 / 794 | Cycle 541 / 1,143 |
| The same over HTTP | 7,952 | 372 / 2,755 | 287 / 574 until one stall, whose cause I did not find |
| `packed`, 1.5M stored tasks | 12,616 | 295 / 731 | |
| `packed`, a burst of three times the peak | | 277 / 1,738 | The backlog clears |
| `objects`, the burst, six cores | | 897 / 5,235 | 83,000 remain after 60 s, and falling |
| `objects`, batches, full payloads, all on one machine of 32 cores | 7,038 | 1,636 / 11,854 | |

**`objects` still misses, and the bottleneck is now CPU time.** In the last run the servers used 10.8 of 12 cores, or 1.54 ms a cycle, which allows 7,800 cycles/s. Generators and stores took 18 more
cores. The first 15 s ran at 2,000 to 3,000 cycles/s, and the backlog from them never cleared. On separate machines the compilers took 1.2 of a server's 4 cores during the warm-up. The later profile was flat:
no method of the queues had over 6% of the samples.

## Moving exactly once, with the same IDs

Moves use the follow-ups' outbox and marks. A moved run gets new sequence numbers, so receipts and the task protocol are unchanged, and an `Origin` keeps the IDs.
The part that stays reuses the last numbers of its run. Allocating new ones in the middle of an enqueue would break the consecutive IDs of its reply.

### Purges

A message can leave a partition before its purge and reach another after that one's. I reasoned about these options, and built the last.

| Option | Verdict |
|---|---|
| A purge number in the catalog; destinations drop older moves | After a purge that reached only some partitions, it drops later messages too |
| Stop all moves first | The stop must outlast every retry, and two purges end each other's |
| Send each partition's last sequence number to all | Right, but a stored filter for each pair, and a message can vanish hours after a failed purge |
| **A message moves at most once. A purge waits for the moves, and runs twice** | No stored state or timer, and an exact count. A queue without moves has one round |

The price is that a moved message stays when its queue grows again.

### Counts

Counting the source's outbox shows a message twice between its arrival and the confirmation, and partitions are read at different times. Each partition's stored
messages, plus all it has sent, minus all it has received, is constant under moves, so that sum is exact for any timing. The totals are kept for each pair, because a closed partition leaves the sum.

## What the tests found

- A move to a deleted queue in `objects` restarted for ever after writing its item, and the deletion never ended. Two places decided whether a partition may store; now one rule does.
- The five planted bugs of moves each failed within the first 30 seeds.

## Left

`EnqueueLimiter`, growth on a burst and the unrouted partition 0 remain. They protect partition 0 from many new clients' *calls*, which must still start there to meet their records;
moves relieve it only of the deliveries.
