# The cycle of `objects`: its waits and its CPU time

- Date: 2027-01-10
- Summary: Redirects, checks and relays made a quarter of the cycle's latency. The CPU time is flat, and its aim of 0.60 ms was not shown.

## Latency

The fleet's cycle took 592 ms at p50, where its writes need about 330: the batch's commit (1.5 W, with W = 62 ms), the key's write, the claim (1.5 W) and the completion.
The virtual clock had the same excess, so I timed each command and load there (`run model --enqueue-batch 1000 --slowdown 0.7`, seconds 10 to 15, one seed).

| Wait | Cause | Change |
|---|---|---|
| A commit, for 38% of the batches | A new client's batch starts at partition 0, which counted itself as overloaded. 1,000 tasks became one part of 512 KB and a short one, which was not split and stayed there | Parts have equal sizes. A batch that is split anyway is redirected only at twice the load |
| 59 ms | The key's read, and the check of the rollback marker beside it | The source asks the keys' owners to read them during its own commit, with one command for each loop |
| 52 ms | The check after the key's first write | Reads start every 10 ms instead of 25 while 24 requests wait. A stale one is repeated before a write decides |
| About 40 ms | One relay at a time to each partition, each of which takes as long as the interval between batches | A second relay of moves may overlap the first, and repeats its parts. See below |

| Build, each with those above it | Cycle p50 / p99, ms | Key's load; its first commit | Store reads a cycle |
|---|---|---|--:|
| Before | 507 / 804 | 59; 117 | 1.05 |
| Keys read ahead, and earlier checks | 434 / 693 | Hidden; 100 | 1.13 |
| Equal parts, and no redirect | 426 / 678 | Hidden; 101 | 1.09 |
| A stale marker read again, and overlapping relays | 380 / 1,191; with another seed 375 / 613 | Not timed | 1.06 |

The last row's two changes were not measured apart, and its high p99 is unexplained; three later windows of the other seed had 625 to 642 ms.
"Let a second relay of moves overlap the first" was first reverted, because it had not had a clean run of the simulation suite: its one complete run had two failures, in tests that also failed without it.
It is back, after a clean run of the whole suite. Its own gain, in the model at a quarter of the peak with two seeds and two windows of 8 s each: the cycle's p50 fell from 403 to 408 ms to 364 to 372, and its p99 from 669 to 678 to 608 to 671, at the same CPU time and commands.
With it, 0.4 of the fleet over HTTP on a busy machine had a cycle of 531 / 919 ms, against 555 / 875 some commits earlier.

**Wrong guess.** I raised the redirect's limit first, and 60% of the batches were still redirected. The short part was the cause. The price of the fix is that one partition's slow write now delays every batch.

With a fifth of the reads stale, 1,000 new keys in 10 s caused 69 writes of the marker, and now cause under 20 (`RollbackMarkerCostTest`). Each had also synced a local file.

| Not built | Why |
|---|---|
| The check after the key's write, beside the claim's commit | 35 ms. A partition's commit would depend on the checks of every endpoint |
| Acquiring the keys during the batch's commit | 100 ms. A task's ID comes from the partition that it has not reached yet |

## CPU time

The [fleet's profile](where-the-time-goes.md) had 914 µs a cycle before the tick.

| Part | µs | What was done |
|---|--:|---|
| Store client | 220 | [20 less](../decisions/s3-client.md#responses-and-signatures-without-objects). The kernel has 65, TLS records 25 and handshakes 30 |
| Peer links | 100 | [Four fifths of the forwards are gone](../decisions/owner-routing.md#hints-for-consumers) |
| Collector | 46 | A key that was used once leaves after 600 ms instead of 3 s (`KeyRetention`). Its share of the loops' time fell from 6.7 to 5.8% at 0.4 of the fleet, one run each, but the collector's flags also changed between them. In `packed` the collector has 18 |
| Building and dropping a key's root | 15 | Nothing. An earlier profile's 117 included routing and the read's `send` |

A cycle makes 3.4 to 3.6 store requests: 3 on its key, 0.15 renewals, 0.13 for partitions and items, and the rest for checks, hedges and large values.

| Not built | Why |
|---|---|
| Creating a key without reading it, if a Bloom filter lacks it | 21 µs in the benchmark, where most keys are new, and half of that on a real night. A wrong guess costs a write, and a failover makes the filter wrong |
| A task's partition on its key's loop, and not only its server | About 10 µs (calculated), for uneven partitions |

### A profile after the rebuild

Two servers of 2 cores at a quarter of the fleet, 55 s after their start and without the ahead-of-time cache; one run, 1.07 ms a cycle and 164 KB of allocation.

| Part | Share, % |
|---|--:|
| Sending store requests: signature, TLS and kernel | 9 |
| Reading their responses, with the handshakes' second half | 6 |
| Sending responses to clients | 8 |
| Reading and decoding the clients' requests, and the frontend | 13 |
| Building, encoding and flushing roots | 8 |
| The control loop: peer links, rollback checks and its own wake-ups | 7 |
| Compilers | 10 |
| Collector | 2 |
| Loading, evicting and listing keys' roots | 3 |

No method of Wayline has over 0.3% by itself. The largest removable items are the clock readings (1.4%) and the post-quantum handshakes (3%).
**0.60 ms is not within reach of such items.** Sockets, TLS and HTTP for 3.5 store requests and 3 calls are about a third of the time, and the layout fixes those counts.

| Tried and reverted | Guess | Result |
|---|---|---|
| "Try sending and handling store requests in phases" | Sends in a row would keep the kernel's and TLS's code in the cache | One run switched it every 4 s, for 41 s each way. The loops took 696 ms a second without it and 699 with it; the standard error is about 10 |
| "Visit only the roots that have a status" | The status query's 0.6% were its pass over thousands of keys | 0.57 to 0.40% in two profiles. The rest counts the partitions' messages |

## The whole fleet

One run of each on a host where the generators took 0.65 to 0.77 ms a cycle, against 0.51 in the profile above. The windows were 25 s after 30 s of warm-up.
"Before" has the tick, and "after" has everything here but the overlapping relays. No run had a violation.

| Run | Build | Cycles/s | CPU a cycle, ms | Cycle p50 / p99, ms | Steal time, % |
|---|---|--:|--:|---|--:|
| `objects` | Before | 9,576 | 1.18 | 2,669 / 19,530 | 3.4 |
| | After | 8,709 | 1.00 | 650 / 4,882 | 0.4 |
| `objects`, HTTP | After | 8,618 | 1.02 | 619 / 6,394 | 0.0 |
| `packed`, HTTP | Before | 8,003 | 0.77 | 463 / 735 | 0.0 |
| | After | 8,011 | 0.77 | 469 / 719 | 9.2 |
| `objects`, single enqueues, 11,000 offered to servers of 2 cores | After | 5,533 | 1.04 | Overloaded, with 19,522 failed calls | 7.6 |

**Every run of `objects` missed its limits.** The first three were still draining the backlog of their cold start, which is why their rates exceed 8,000.

Later, three servers of 2 cores under the whole fleet, with the cache and 40 s of warm-up, completed 6,508 of the 8,000 cycles/s at 0.91 ms each, with a wait p99 of 13 s (one run, beside another cluster; no violation or interrupted job).
They used all six cores, of which the compilers had 6 to 9%, and no weight fell. So that load needs a cycle of under 0.75 ms, and is not a matter of the cold start alone.
