# The load generator

The generator has to drive 24,000 cycles/s from 90,000 logical workers, check every answer, and not be what we measure.
All figures here come from a 32-core virtual machine with a load average of 50 to 130 from other work, one run each. CPU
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
sleeps run ten times as fast. Such an attempt ends on an idle cluster, so it is recorded only if it misses the 1 s limit. Every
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
