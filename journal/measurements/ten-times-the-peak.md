# Ten times the peak, with the commit log

- Date: 2027-01-10
- Summary: Twelve separate servers carry 48,000 cycles/s within the limits and saturate near 75,000; 24 carry 96,000. Where their time goes, and what limits 100 servers and Amazon S3.

## The questions

Twelve servers of 4 cores need 48 cores, and their generators as many again, so one machine of 32 cores cannot answer these:

1. Do 12 cold servers with the commit log carry 80,000 cycles/s within the limits? If not, where does the time go, and is it the servers' or the generators'?
2. Do they return to the limits within 5 s after a machine is destroyed, slowed to half, or cut off?
3. Does anything grow faster than the load from 12 servers to 24?

The answers: no, for lack of CPU time; no, in 7 to 23 s; and a cycle's CPU time by 7%.

## Method

`peak-small.json --scale X --enqueue-batch 1000 --warmup 60 --audit-fraction 0.01`, without TLS, on cold servers with the ahead-of-time cache. Each server, each pair of store processes and each generator had a virtual machine.
Their network is tunnelled in software, which takes their own cores. They differ in speed, and steal time grows with their load. **Each row is one run.** The three builds ran on three different sets of machines.

| Build | Commit |
|---|---|
| A | 6b340070, with the commit log turned on |
| B | 4e43463c: also the loops' tick and the first changes of the data path |
| C | d8d1c489 with [the damping of general pauses](../decisions/general-pauses.md): also the shrinking young generation and the changing shard count |

## All runs

| # | Build | Layout, servers, shards | Offered | Seconds | Cycles/s | Wait p99, s | Delivery p99, s | CPU ms a cycle | Failed calls | Lost leases |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | A | `packed`, 12, 192 | 80,000 | 60 | 70,897 | 16 | 46 | 0.37 | 544 | 1 |
| 2 | A | The same, with faults | 48,000 | 125 | 44,932 | 13 | 34 | 0.46 | 112 | 582 |
| 3 | B | `packed`, 12, 192 | 80,000 | 50 | **Collapsed** | | | | | |
| 4 | C | `packed`, 12, default | 80,000 | 90 | 74,098 | 9.7 | 90 | 0.33 | 101 | 0 |
| 5 | C | `packed`, 12, default | 48,000 | 140 | 48,871 | 4.1 | 8.9 | 0.42 | 0 | 0 |
| 6 | C | `packed`, 12, 192 | 48,000 | 100 | **48,010** | **0.56** | **0.72** | 0.36 | 0 | 0 |
| 7 | C | `packed`, 24, 256 | 96,000 | 100 | 96,706 | 1.9 | 11 | 0.39 | 0 | 0 |
| 8 | C | `packed`, 12, default, with faults | 32,000 | 125 | 32,025 | 1.5 | 1.9 | 0.45 | 0 | 0 |
| 9 | C | `objects`, 8, with faults | 20,000 | 125 | 16,164 | 17 | 95 | 0.85 | 937 | 0 |
| 10 | C | `objects`, 8, with faults | 10,000 | 120 | 10,009 | 3.2 | 2.7 | 0.91 | 0 | 0 |

Only run 6 met the limits. Run 7 met the wait limit from 89 s after the start, with a p99 of 0.6 to 1.0 s in each second. Run 3 was stopped before its check; the others had no violation and no interrupted job.
Run 2 was limited by two generators with over 50% of steal time. No other generator exceeded its limits, and in runs 4 to 9 each generator and store machine had at least 1.8 of its 6 cores idle.
160,000 cycles/s on 24 servers were not tried, because 12 cannot carry half of that. No run lasted 5 minutes.

## Where the time goes

The limits are those of [the fleet](where-the-time-goes.md): the store's median write of 60 ms for each commit in a row, and 135 µs of CPU time a cycle.
A server's process gets only 2.05 of its 4 cores at saturation, so 12 could carry 182,000 cycles/s at that cost. They carry 41% of it.

| p50 / p90 / p99 / maximum, ms | Limit | Run 6: 12 servers, 48,000 | Run 7: 24, 96,000 | Run 4: 12, saturated |
|---|--:|---|---|---|
| Enqueue to delivery | 120 | 327 / 432 / 587 / 5,664 | 402 / 666 / 2,179 / 37,388 | 7,131 / 65,110 / 115,212 / 161,087 |
| `complete`, with the checkpoint | 60 | 140 / 197 / 310 / 1,291 | 171 / 293 / 889 / 6,275 | 632 / 1,783 / 3,446 / 15,073 |
| A follow-up's delivery | 180 | 433 / 585 / 730 / 1,863 | 516 / 1,248 / 11,796 / 43,352 | 5,505 / 14,442 / 27,279 / 51,314 |
| The cycle without its work | 180 | 474 / 602 / 786 / 25,509 | 589 / 963 / 3,115 / 49,217 | 8,286 / 69,599 / a miss |

| A mean completion in the servers, ms | Run 6 | Run 7 | Run 4 |
|---|--:|--:|--:|
| Waiting for a loop or for admission | 4 | 15 | 428 |
| Forwards | 3 | 7 | 23 |
| Loads | 0.1 | 3 | 6 |
| Waiting for its commit to start | 31 | 40 | 86 |
| The store's write | 91 | 110 | 196 |
| Waiting for its `next` | 0.2 | 2 | 30 |

| The median server (lowest to highest) | Run 6 | Run 7 | Run 4 |
|---|---|---|---|
| Loops computing, % | 25 (22 to 27) | 27 (10 to 30) | 36 (33 to 37) |
| Sending and receiving | 6 | 6 | 7 |
| Runnable, and waiting for a core | 30 (24 to 37) | 38 (11 to 43) | 41 (38 to 43) |
| In a collection's pause | 1 | 2 | 6 |
| Idle: waiting for the store or for calls | 37 (28 to 47) | 28 (20 to 76) | 11 (8 to 18) |
| Cores: the process, the tunnel, steal time | 1.45, 0.96, 0.10 | 1.6, 1.1, 0.2 | 2.05, 1.2, 0.56 |

Servers use no disk. At saturation the tables took 18% of the process's CPU time, the gateway and gRPC 15%, checksums and the store's client 9%, and collections 6%.
A cycle wrote 4.9 KB (run 6) to 8.5 KB (run 4) to the store, for 1.15 KB of payload.

### Why the last ones were last

- **The cold start.** In run 2 the compilers were busy for 25 to 30 s. Cold servers fall behind by 0.5 to 2.7 million messages, and their spare capacity decides when that ends: after 46 s in run 6, and 89 s in run 7.
- **A slower machine.** In run 1, five servers kept a completion waiting for 620 to 1,180 ms, and five others for 35 to 123 ms. Most of the first group also took more CPU time for a command. Waiting clients collect on them, and are missing on the others.
- **The shard count.** Runs 5 and 6 had the same machines. With the default of 64, the doubling began 35 s into the load and had not ended 170 s later; at 32,000 cycles/s it took 106 s.
  Run 5 does not separate the doubling from 64 shards on 48 loops, and one of its machines had 25% of steal time.
- **Weights that fall too readily.** In run 7, nine of 24 servers lowered their weights, most during the cold start, and each such server needs up to 80 s to return. No control ran without that.

## Faults

A real-time process took half of each core of one machine for 25 s. Then two machines were cut off from everything for 15 s, and then one for good. A wait counts when its job ends, which adds a few seconds to each time.

| Highest wait p99 of a second; time until it stays below 1 s | Run 8: `packed`, 32,000 | Run 10: `objects`, 10,000 |
|---|---|---|
| Half speed | 1.7 s; 13 s | 5.1 s; 12 s after its end |
| Two are cut off | 3.2 s; 13 s | 3.1 s; not within the 15 s |
| They return | 3.4 s; 23 s | 4.9 s; 17 s |
| One is lost | 1.9 s; 7 s | 2.8 s; 13 s |

By the bench's `recovery_ms`, the three faults took 3.8, 6.6 and 2.9 s in `packed`, and 0, 2.8 and 2.4 s in `objects`. **The return of two servers costs more than their loss.**
In `objects` the slower machine kept its full weight. I infer that the partitions' acquisition windows hide its delay, because a completion waited at most 27 ms for admission on any server's average.

In run 2 the slower machine kept its weight for 110 s, with a delay of 1 to 2 s, and had a full collection of 1 s about every 5 s. That led to [a change of the rule](../decisions/growing-clusters.md).

## On one machine

Twelve servers of one core at 20,000 cycles/s, on c5906c31, one run: after a warm-up of 30 s the wait p99 was 5.4 s, with 15 failed calls and no lost lease. From about 50 s after the start it was 0.4 to 0.9 s. So the cold start decides this run too.

## On the virtual clock

`testing/simulation/run model --layout packed --small --cores 1 --slowdown 20 --partition-work 300 --enqueue-batch 50`, at 40 cycles/s for each server, which stands for 800. The model now charges 10 µs at each end for each connection and tick in which a frame travels.

| Servers, shards | CPU ms a cycle, without the slowdown | Commands, forwards a cycle | Wait p99, ms |
|---|--:|---|--:|
| 12, 32 | 0.78 | 7.7, 4.2 | 236 to 418 |
| 30, 64 | 0.85 | 7.5, 4.3 | 282 to 288 |
| 100, 256, with `--slowdown 10` | 1.41 | 8.1, 5.3 | 357, in seconds 18 to 21 |

One seed each. The 100 servers stand for only 400 cycles/s each, so their fixed costs count twice; with the slowdown of 20 that run was too slow to simulate.
If every connection carries a frame in every tick, the peers' system calls take 0.4 of each one-core server, which is 1 ms of such a cycle. No weight fell in any of the three.

## What limits 100 servers

On paper, for servers of 4 cores, 1,024 shards and 400,000 cycles/s, which is the rate for each server of runs 6 and 7.

| Item | At 100 | Effect |
|---|---|---|
| Slower machines and faults | One server has 1% of the calls, and some server is always slow, joining or returning | **The first limit.** Each event costs 7 to 23 s of the p99, and a cluster has eight times as many as one of 12 |
| Doubling the shards under load | Four steps from 64, each of over 100 s | Start with `--shards` of four for each core |
| Peer connections | 396 system calls in each tick of 10 ms | 0.4 cores of each server at 10 µs, against 0.04 at 12. A longer tick is the remedy |
| The task queue's coordinator | One loop passes over 1,024 loads up to 100 times a second, and twice a second over 256 × 1,024 pairs | Its loop becomes the busiest. The 10 ms between matches would have to grow with the partitions |
| An empty dequeue | A commit in each shard, and 1,024 counts for each partition that asks | It waits for the slowest server of 100. Only a commit proves that a partition is empty, so this stays |
| Heartbeats | 500 a second from each server | A few percent of a core |
| Clients' connections | A client connects to all N servers only with N open calls | The sum is at most the open calls, so a server's share does not grow. Unchanged |
| The store | About 9,000 writes/s and 2 GB/s | Within the request limits of a scaled bucket |

## What limits `objects` on Amazon S3

On paper; nothing ran on Amazon S3. Run 10 made 2.4 writes and 1.3 reads a cycle.

| Limit | Cycles/s |
|---|--:|
| A new bucket: 3,500 writes/s | 1,450 |
| 16 prefixes, each scaled to 3,500 writes/s | **23,000** |
| Their 5,500 reads/s each | 67,000 |
| Eight of these servers: 1.8 cores each at 0.85 ms | 17,000 |

More needs S3 to split the prefixes further, which it decides by itself. The cost comes first: at $12.60 per million cycles, 20,000 cycles/s are $900 an hour, against $23 for run 6's 48,000. The 512 slots give 400 loops one or two each, so the busiest has 1.56 times the mean.

## What stands in the way

Ten times the peak on these 12 machines needs about 0.22 ms a cycle in place of 0.33: run 6 was within the limits at 65% of the saturated rate. The tunnel and steal time take 44% of each machine, and real network cards should return much of that; this was not measured.
Next come the cold start, the speed of a doubling under load, the return of servers, and a slower machine in `objects`.
