# The load generator

- Date: 2027-01-08
- Summary: The design of the bench's generators, its measure of recovery and its search for the highest rate.

The generator has to drive 24,000 cycles/s from 90,000 logical workers, check every answer, and not be what we measure.
Up to "The search at full size", all figures come from a 32-core virtual machine with a load average of 50 to 130 from other work, one run each. CPU
shares are usable; latencies are not.

## Virtual threads on the asynchronous client

A worker is a sequence of steps with a crash or a pause before a random one. As callbacks on the event loops, that is a state
machine for each API; on a virtual thread it is a loop over a list. I built only the second, and profiled what it costs.

`peak.json` on the real cluster (packed, 5,200 cycles/s reached) took 5.8 generator cores:

| Share | Cause | Action |
|---|---|---|
| 19% | Page faults: G1 kept growing into a 75 GB maximum heap | `-XX:MaxNewSize=2g`, compressed pointers |
| 18% | GC threads (overlaps the row above) | the same |
| 14% | Parking and waking 20 carrier threads for microseconds of work each | at most 6 carriers |
| 14% | Recording and checking the history | none |

To take the servers out of the picture I ran 8,000 cycles/s against a throwaway in-memory stand-in that replies after 130 ms:

| Settings, cumulative | Cores | Wait p50 / p99, ms |
|---|---|---|
| Defaults | 4.3 | 715 / 2,415 |
| Young generation of 2 GB, compressed pointers | 4.9 | 232 / 713 |
| 4 carriers | 4.7 | 154 / 436 |
| Transparent huge pages (not adopted) | 4.5 | 169 / 445 |

I expected the CPU to fall by a third, and it did not fall measurably. The load average dropped from 126 to 50 over these
runs, which may explain all of the latency gain. The last profile does show the shares moving: page faults 5%, GC 6%. It leaves
47% in the client's event loops: with 3,000 connections nearly every call is its own write and read, which is the workload's
point. Callbacks would save at most the scheduler's 13%.

At 24,000 cycles/s, pinned to 12 contended cores, the generator got 6.7 of them and reached 14,900 cycles/s: 0.45 ms a cycle,
or 11 cores for the target by extrapolation. ZGC reached 8,600 at a higher load average. The checker's single thread used 0.23
cores at 8,000 cycles/s, so beyond about 30,000 a second process is needed.

The stand-in had no request records and accepted any renewal. The checker reported thousands of violations under retries, and a
single renewal that overtook its own `complete`; the bench exited with status 1.

## Several processes

The wait needs two facts that cross clients: when a task's enqueue was acknowledged, and when the key's previous holder
finished. Sending them between processes would add a message to each cycle. Instead each generator has its own task queues and
the keys whose index is congruent to its own. All draw the same seeded arrivals and keep their share, so the load does not
depend on their number. Follow-up queues and state reads are shared. The cost: no job key is contended across processes.

My first plan forwarded dequeue and ack calls to the message's producer. The checker's events already shard by key and message,
so the generators exchange those, with a watermark, every 200 ms. Clocks are aligned by the shortest of 50 round trips, and the
checker widens each interval by half of it plus a drift allowance.

## Keeping a run short without flattering it

A pause lasts 45 s and work up to 30 s, so a plain drain takes about as long as the measurement. From 2 s after the window,
sleeps run 30 times as fast. Such an attempt ends on an idle cluster, so it is recorded only if it misses the 1 s limit. Every
other attempt that overlaps the window counts; counting only those that end inside it would hide the stuck ones.

A drain before the restart would leave the audit nothing to find in the queues, so each gets one more message first.
`--find-max` reuses one cluster and one preload, so only its first trial starts cold. In one search that trial failed and capped
all later ones, so a failed first trial is now repeated warm; the report lists both. The same trial showed a hole: no task was
delivered inside its window, so it had no wait at all. An attempt now begins where its dequeue starts to count.

## Recovery time

Calls to a paused server do not fail: they block, then succeed on a retry. Counting failures would report no outage. Counting
slow calls by their start understates it by the threshold, and by their end lets one straggler extend it. A call counts as
disturbed at the moment it has been open for 1 s, which makes the last disturbed bucket the moment of recovery. An outage under
1 s reads as 0.

## Queue-only benchmarks

These began as three planned subcommands. Two optional fields (`enqueues_per_second`, `partitions`) and a timeline that covers
the preload made them ordinary workload files, with the checker, faults and `--find-max` for free.

## The search at full size

From here on the machine ran nothing else. Each figure is still one run.

Three changes came together, so their separate gains are unknown: the checker waits 2 s and checks a message's events in one
pass, enqueues and acks end on the event loop, and a consumer's ack overlaps its next dequeue. At 20,000 cycles/s of `peak.json` the
generator takes 9.5 cores and the store 4.1, of the 20 that they share, and the schedule lags by at most 122 ms.

A search of full trials took a quarter of an hour, so 8 s probes now bracket the rate and only a full trial gives the result.

| Problem | Evidence | Change |
|---|---|---|
| A probe failed well within the latency limits | 15,900 offered, wait p99 645 ms, backlog not flat. Work lasts up to 30 s, so the follow-up rate is still rising | Probes tolerate a growth of 2% of the enqueue rate. With 4%, an overloaded probe of `peer.json` passed. Full trials keep 1% |
| Pre-touching, meant to remove pauses, caused the longest | G1 grew the heap by 5 GB inside pauses of 748 and 1,225 ms. Trials at 14,100 and 12,600 cycles/s failed | `MinHeapFreeRatio=0`, `GCTimeRatio=1`: the longest pause is 118 ms, and `objects` passes at 14,057 |
| Probes are optimistic | Wait p99 of 662 ms in a probe and 1,169 ms in the full trial at the same rate | None: it costs another full trial, and `objects` took 357 s |

Unsolved: `packed` became slower during one search. Full trials had a wait p99 of 1,409 ms at 19,800 cycles/s and then 1,940 ms at
18,500. After 7 minutes, 16,750 took 11 cores, against 9.7 in an early probe. I stopped it at 450 s without a result. A filling server
heap is a guess. An earlier search, capped by the probe above, passed at 14,930.

### Why a search takes ten minutes

A later `packed` search did not end within 720 s. I repeated it at a third of the size, with one server of 2 cores and 600,000 keys on an idle 8-core machine:

| | Highest probe that passed | Full trials: offered rate (wait p99, ms) | Result, cycles/s | Time, s |
|---|--:|---|--:|--:|
| `packed` | 7,200 | 7,200 (7,610), 6,800 (3,912), 6,050 (1,850), 5,080 (394) | 5,067 | 611 |
| `objects` | 4,310 | 4,310 (2,988), 4,070 (2,163), 3,620 (981) | 3,633 | 512 |

Nothing hangs. A probe offers its full rate for only 13 s, so it can pass on a saturated server, whose backlog then grows through a full trial of 90 s. Every failed full trial used more than 1.9 cores.
The growing steps also make the result coarse: the limit of `packed` lies between 5,080 and 6,050. Ending a trial as soon as it cannot pass would save up to 50 s each time. That was not built.

### The third trial

In six `objects` searches of `peer.json`, the third trial stalled. Three more searches did not reproduce that, but they showed an event that comes after a fixed number of requests. The simulator's ZGC filled over 80% of its
maximum heap before its first collection. That collection took 1.6 s, and raised the store's CPU use from 0.66 to 1.59 of the three cores that it shares with the server. The simulator now collects its young generation every 3 s.
That this caused the stalls is likely, but not proven.

## The set-up for `peer.json`

With 12 task partitions, 16 follow-up partitions and 16 shards, `packed` made 17,500 store writes/s at 8,000 cycles/s: without store
latency, nothing makes a batch grow. Hence the smaller defaults for the `instant` profile. Rows 2 to 5 offer 30,000 cycles/s for 12 s, with 8
follow-up partitions.

| Servers x threads | Shards, task partitions | Cache of each, GB | Young generation, GB | Cycles/s | Store reads/s |
|---|---|--:|--:|--:|--:|
| 1 x 6, a whole search | 16, 12 | 5 | 0.6 | 17,793 | about 8,500 |
| 3 x 2 | 12, 6 | 1.7 | 0.6 | 21,671 | 11,202 |
| 1 x 6 | 16, 12 | 14 | 0.6 | 25,266 | 272 |
| 1 x 8 | 8, 4 | 14 | 0.6 | 17,113 | 438 |
| 1 x 8 | 8, 4 | 14 | 4 | 30,473 | 979 |

Row 4 was the first run on a new virtual machine, and its preload was slow too (33 s against 21 s), so it does not isolate the young
generation's gain. A search with the last set-up gave 29,927 cycles/s, at 0.19 ms a cycle in the server and 0.05 ms in the store. Eight times
PostgreSQL would need about 0.11 ms for both. `objects`, with 5 threads and every key preloaded, gave 20,054, at 0.23 and 0.15 ms.

## A run's fixed time

On `peak.json` the preload takes 9 to 17 s, the restarts 8 to 10 s, and the drain about 20 s. The audit after a search took 18 s, and
7 s with `--audit-fraction 0.1`. The drain waits for crashed workers' 15 s leases. Releasing those, or leaving their tasks to the audit, would
depart from the workload's definition, so it stays.
