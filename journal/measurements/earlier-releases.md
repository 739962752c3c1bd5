# The figures of earlier releases

- Date: 2027-01-10
- Summary: The performance page as it was before release 0.5.0 was measured: releases 0.1.0 to 0.4.0, and early builds of 0.5.0. It has the only figures for memory, the interfaces and operating runs.


Every figure comes from `wayline bench` against the [store simulator](../../docs/simulator.md), on default settings, for the workload's whole duration unless a row says otherwise, with no violated
promise. Nothing was measured on Amazon S3. Only the fleet, the total crash, the highest rate and the generator were measured on release 0.4.0 or later; the other figures are of 0.3.0 or its earlier builds, which did not check for a rollback
before a cold root's first commit, and overlapped `next` with its completion. [`workloads/README.md`](../../workloads/README.md) defines the workloads, the latencies, the cost and the limits.

**Method.** A virtual machine with 32 AMD EPYC cores and 125 GiB, on a shared host. Each of three servers has 4 cores, a 4,900 MiB heap and the cache of `wayline record-cache`, which release 0.2.0 (7ed5091) lacks.
A figure is one run unless its cell lists several. Times are in milliseconds. Every reply is checked, and a sample of the keys is read back.

```sh
./wayline bench --workload workloads/peak.json --server-cores 4 --audit-fraction 0.02 --layout packed \
  --connections 30000 --secure --enqueue-batch 1000   # These three flags make the fleet.
```

## The job cycle

`peak.json` offers 8,000 cycles/s. In **the fleet**, each of 30,000 workers has its own TLS connection, and tasks arrive in batches of 1,000.
Otherwise each task has its own call, on 3,000 plain connections. Rows of several runs alternated with the row below them. No call failed and no lease was lost.

| Load | Layout | Commit | Cycles/s | Cycle latency p50 / p99 of each run | Wait p50 / p99, worst | CPU a cycle | $ per million |
|---|---|---|---|---|---|---|--:|
| The fleet, with `--duration 30` | `packed` | b6a93765 | 8,005 to 8,014 | 441 / 749, 429 / 682, 430 / 693 | 250 / 500 | 0.86 to 0.98 | 0.90 to 0.91 |
| | | 0.3.0 | 8,001 to 8,016 | 486 / 809, 421 / 671, 419 / 668 | 267 / 535 | 0.74 to 0.92 | 0.86 to 0.92 |
| | `objects` | b6a93765 | 8,010 to 9,410 | 1,556 / 12,468, 680 / 1,181, 675 / 2,849 | 839 / 2,421 | 1.17 to 1.23 | 12.14 to 12.56 |
| | | 0.3.0 | 8,015 to 8,715 | 569 / 4,235, 729 / 5,992, 527 / 1,019 | 436 / 1,998 | 1.08 to 1.17 | 12.03 to 12.41 |
| The fleet over HTTP | `packed` | 6360fcd | 8,007 | 456 / 736 | 256 / 518 | 1.08 | 0.90 |
| | `objects` | 6360fcd | 8,030 | 589 / 1,345 | 358 / 898 | 1.22 | 12.51 |
| Single calls with TLS | `objects` | 6360fcd | 8,008 | 311 / 619 | 107 / 398 | 1.11 | 12.89 |
| The same, in one group of 1M tasks | `packed` | 6360fcd | 8,001 | 225 / 423 | 111 / 283 | 0.87 | 0.94 |
| Single calls in such a group | `objects` | 6360fcd | 8,005 | 298 / 536 | 97 / 352 | 1.00 | 12.87 |
| `scarce-workers.json` | `packed` | 6360fcd | 7,998 | 221 / 415 | 110 / 279 | 0.76 | 0.94 |
| Outside the limits | `objects` | 6360fcd | 8,227 | 1,308 / 5,497 | 230 / 460 | 0.95 | 12.89 |

In the fleet, b6a93765 takes 15% more CPU time a cycle than 0.3.0 in `packed`, and 8% more in `objects` (medians). Its delivery delay p99 is 609 to 611 in `packed`, and 8,081, 949 and 959 in `objects`;
that of 0.3.0 is 599 to 641, and 980, 2,533 and 871. **In `objects`, one run of three was outside the limits on each commit:** the first of b6a93765, and the second of 0.3.0.
A rate above the offered one includes a backlog from the warm-up. No job was interrupted. Steal time was under 1%, except in 0.3.0's first `packed` run (17%) and its second `objects` run (4%).

A group's follow-up arrives 507 and 559 ms after its last completion.
Over HTTP, `objects` has little margin. With a call for each task and `--connections 30000` it collapses, because the calls then need [more sockets](fleet-http.md) than servers with 20,000 open files accept.

The next runs have single calls, and alternated with 0.2.0 on another machine, whose host was busy. A cell has the cycle latency p50 / p99, the CPU time a cycle, and the steal time.

| Layout | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `objects` | cc008e7 | 13,369 / 36,569; 1.10; 45% | 305 / 528; 0.95; 15% | 325 / 1,286; 0.96; 12% |
| | 0.2.0 | 56,427 / 83,165; 1.57; 48% | 305 / 533; 0.92; 17% | 296 / 530; 0.89; 8% |
| `packed` | cc008e7 | 1,522 / 6,332; 0.72; 49% | 219 / 415; 0.65; 4% | 284 / 12,567; 0.95; 19% |
| | 0.2.0 | 380 / 5,427; 0.69; 37% | 219 / 415; 0.58; 2% | 218 / 411; 0.54; 0% |

These runs used an earlier generator, whose own saturation was not measured. With the present one, the same servers use 7 to 11% less CPU time at the peak, so compare only figures of one bench.

**Roofline.** A `packed` cycle is two commits, and each waits for half of the previous one: about 190 ms. A batch adds a commit and a move. [CPU](cycle-cpu.md) limits the rate.
The store's request limit would stop `objects` near 24,000 cycles/s on any number of servers (calculated).

## The highest rate

`peak.json --find-max --audit-fraction 0.02`, with the bench of 92dfa679. One run each; [the method and every full trial](baseline-0.4.0.md) are in the journal.

| Load | Layout | Servers | Cycles/s | Wait p99 | CPU a cycle | Lowest rate that failed |
|---|---|---|--:|--:|--:|--:|
| `--server-cores 2` | `packed` | 0.4.0* | 8,455 | 467 | 0.63 | 10,070 |
| | `objects` | 92dfa679 | 5,647 | 499 | 0.91 | 6,360 |
| A third of the fleet, `--server-cores 1` | `packed` | 0.4.0* | 3,769 | 714 | 0.75 | 3,980 |

\* Stopped before its history was checked. The other combinations, and `--overload`, have no figure.

## The generator

The generators' CPU time a cycle (77187dbd), against servers of 0.4.0 in `packed`, with `--ramp 10 --warmup 35 --duration 20`. The history is checked after the run, which took 4 to 8 s.
A run [exits with 3](../../workloads/README.md#when-the-generator-is-the-bottleneck) when a generator affects its figures.

| Load | Cycles/s | Generator CPU a cycle | Server CPU a cycle | Paused fraction | Clients' latency beyond the servers' |
|---|--:|--:|--:|--:|--:|
| `peak.json` | 7,990 | 0.34 | 0.71 | 0.004 | 2.7 |
| The fleet | 7,993 | 0.60 | 0.88 | 0.002 | 3.3 |
| The fleet over HTTP | 7,997 | 0.64 | 0.98 | 0.002 | 3.5 |
| `peak-small.json --scale 3 --server-cores 5` | 23,993 | 0.24 | 0.44 | 0.020 | 7.0 |

## Faults

Commit 6360fcd, or 437cf48 where marked *. A lapsed lease is suspended; its job is interrupted only if the lease cannot be resumed.

| Workload | Layout | Interrupted jobs | Lapsed leases | Failed calls | Recovery |
|---|---|--:|--:|--:|---|
| `total-crash.json`, three crashes | `packed` | 0 | 0 | 0 | 19.6, 18.4 and 22.7 s; the backlog clears |
| | `objects` | 0 | 0 | 0 | 22.7, 19.5 and 22.0 s; a backlog of 120,000 remains |
| `store-outage.json`, 25 s | `objects` | 0 | 578 | 164 | Unhealthy for 8.6 s after its end; the backlog clears |
| With 5% steal time | `packed`* | 0 | 589 | 178 | Unhealthy for 2.7 s after its end |
| `peak-failover.json`, with 0% steal time | `objects` | 0 | 0 | 0 | Kill 5.3, freeze 6.0, isolation 5.0 s; up to 1.9 s unhealthy after a return |
| With 13% steal time | `packed`* | 0 | 0 | 0 | Kill 1.3, freeze 3.9, isolation 2.9 s; no unhealthy time after a return |
| `rolling-restart.json` | `objects` | 0 | 0 | 0 | Wait p99 9.0 s; a backlog of 98,000 remains |
| `overload.json`, 2 cores a server | `objects` | 0 | 0 | 0 | Delivery p99 36 s; the backlog clears |
| | `packed`* | 0 | 0 | 0 | Delivery p99 12 s; the backlog clears |
| `burst.json`, in batches | `packed`* | 0 | 0 | 0 | Wait p99 1.6 s; the backlog clears |

Servers that all start under the full load are saturated while [their code is compiled](../decisions/cold-start-under-load.md).

**Builds of 0.5.0.** One run each, with a tenth of the keys preloaded and fewer or shorter faults than the files have; [the journal](fault-rows.md) has the method. No job was interrupted.

| Fault | Layout | Failed calls | Recovery, s |
|---|---|--:|---|
| One total crash | `packed` | 0 | 16.1 |
| A throttled server | `packed` | 0 | 3.9 |
| The fleet: kill, freeze, isolation | `packed` | 0 | 3.6, 7.1, 4.2 |
| The fleet: a server without its peers | `objects` | 0 | 5.4 |
| The fleet: two rolling restarts, with the full preload | `packed` | 0 | 0; wait p99 0.76 s |
| A store outage of 25 s | `objects` | 213 | Unhealthy for 8.0 after its end |

**A total crash on release 0.4.0.** `total-crash.json` with `--layout packed --server-cores 4 --audit-fraction 0.002`, on an otherwise idle machine with under 0.1% steal time. Three runs of each commit alternated, and each has three crashes.
No run had a failed call, a lapsed lease or an interrupted job, and every backlog cleared before the next crash.

| Commit | Recovery, s: median (range) | Cold start until ready, s | CPU a cycle, ms, with the crashes | Cycles/s |
|---|---|---|---|---|
| bba749d9 | 16.8 (14.1 to 18.0) | 3.6 to 4.6 | 1.04 to 1.06 | 7,995 to 7,998 |
| 0.3.0 | 13.7 (12.0 to 14.8) | 2.9 to 3.1 | 0.92 to 0.94 | 7,999 |

The servers' cores are all busy during a recovery, so it takes [much longer with less CPU time](total-crash-cost.md).

## Memory

```sh
./wayline bench-capacity --data delayed --count 20000000 --layout packed
```

**Method.** Three servers have a 1 GiB heap and two event loops each, on the `s3-standard` profile. The command stores a tenth of the data
and then the rest. It kills all servers together and then each alone, and reads, drains or purges the data. Live memory is the sum over
the servers of the heap after a full collection and of the off-heap buffers, less their block and payload caches and their request records. It is taken after 12 idle
seconds; three empty servers have 60 MB. Each row is one run of 2656c05, or of its changes on 8197301 (*). Up to three runs shared a machine of 8 cores.

| Stored | Layout | Live MB: tenth → all | First call after readiness | Slowest first call after 3 kills | Others' p99, ms: before → during |
|---|---|---|---|---|---|
| 20M messages with distinct delays | `objects`* | 89 → 100 | 1.0 s | 0.7 s | purge 217 → 358 |
| | `packed` | 104 → 112 | 0.6 s | 0.5 s | purge 307 → 308 |
| 10M dead letters | `objects` | 107 → 114 | 0.7 s | 0.6 s | redrive 196 → 193; purge 197 → 211 |
| | `packed`* | 126 → 126 | 1.0 s | 1.1 s | redrive 364 → 540; purge 346 → 576 |
| 10M tasks of one held key | `objects` | 77 → 79 | 0.6 s | 0.5 s | purge 195 → 199 |
| | `packed`* | 71 → 81 | 0.7 s | 0.6 s | purge 301 → 303 |
| 2M keys | `objects`* | 77 → 85 | 0.6 s | 0.6 s | |
| 20M keys | `packed`* | 92 → 110 | 0.8 s | 1.2 s | |
| 100,000 deleted queues | `objects` | 76 → 103 | 0.3 s | 0.4 s | |
| | `packed`* | 86 → 115 | 0.5 s | 1.7 s | |

The first call counts the whole queue, reads 16 keys, or lists the queues; after a kill it is timed from the kill. The others are 16
users with a key and a queue each, measured for 12 s before the call and for 12 s from it. Counts and purges are checked exactly;
1% of the messages and queues, 20 tasks and 20,000 keys are read back. A purge answers within a second, and each event loop then frees at most 20,000 rows a second.
`--data due` drains 1M messages with random delays at 30,300 a second in `objects`, and 28,800 in `packed`.

Leases and deliveries must be in memory. Together they may take a quarter of the heap, and those of one queue or owner two thirds of that; further ones get `OVERLOADED`.
`--data leases` and `--data deliveries` reach that limit and then kill two of the three servers. No lease was lost (2656c05).

| Layout | Leases granted | The survivor releases them in | Deliveries of one queue | It acknowledges them in |
|---|--:|--:|--:|--:|
| `objects` | 139,907 | 12 s | 296,000 | 2.6 s |
| `packed` | 783,810 | 44 s | 276,000 | 6.3 s |

Request records are in memory too. They limit a server to an estimated 19,000 sustained calls/s for each GiB of heap; beyond that, it admits a reserve of about 85,000 acquisitions, enqueues and dequeues and then 290 a second for each GiB, and the rest get `OVERLOADED` until records expire.

## Sudden load

No call failed and no lease was lost in the runs of the next two tables.

`workloads/tenant-flood OUTPUT --server-cores 4` sends 120,000 single enqueues/s from Java clients to a new queue, while another tenant runs 1,000 cycles/s (fce5d66).
The flood is within the limits after 10 s, and no root changes its server.

| Layout | The flood's delivery p99 | The other tenant's wait p99: before | In the worst second | Seconds above twice |
|---|--:|--:|--:|--:|
| `objects` | 338 | 299 | 452 | 0 |
| `packed` | 246 | 222 | 734 | 3 |

The next runs (2656c05) had no preloaded keys. Those marked * had small payloads and a virtual machine for each server; the other ran wholly on one machine of 8 cores.

| Load | Layout | Result |
|---|---|---|
| `peak.json --warmup 10` on new queues of warm servers | `objects`* | Wait p99 606 and delivery p99 1,047, in seconds 10 to 30 |
| | `packed`* | Wait p99 261 and delivery p99 587 |
| `new-bucket.json` | `objects` | 1,233 cycles/s; 4.7% of the requests throttled; drained 235 s after the end |
| | `packed`* | Wait p99 243 and delivery p99 591 |

Servers that have just started reach the limits later: after about 12 s in `packed`, and 20 s or more in `objects` (437cf48).

**Idle cost.** `idle-after-peak.json` compares an idle minute before the peak with one at least ten minutes after it. `packed` (2656c05) costs $0.023 and $0.024 an hour, with 0.28 cores both times.
`objects` (an earlier build of 0.3.0) costs $0.016 both times, with 0.42 and 0.36 cores. Each ran on one machine of 8 cores, which its peak overloaded: 4,686 and 284 calls failed then, and 21 leases lapsed in `packed`.
Both builds predate the polls for a rollback. Those add 2.5 reads a second for each server and endpoint, which is $0.011 an hour for three servers; where reads lag by over 400 ms, they add as many writes.

## More servers

`peak-small.json` with `--scale`, `--enqueue-batch 1000` and `--warmup 60`, on a build just after d8d1c489. Each server starts cold on a virtual machine of 4 cores, with the ahead-of-time cache and without TLS.
The machines differ in speed, and their tunnelled network and steal time leave a saturated server about 2 cores. Each row is one run of 90 to 140 s. None had a violation, a lost lease or a saturated generator.

| Layout | Servers | Shards | Offered | Cycles/s | Wait p99, s | Delivery p99, s | Within the limits |
|---|--:|---|--:|--:|--:|--:|---|
| `packed` | 12 | 192 | 48,000 | 48,010 | 0.56 | 0.72 | Yes |
| | 24 | 256 | 96,000 | 96,706 | 1.9 | 11 | From about 90 s after the start |
| | 12 | Default | 48,000 | 48,871 | 4.1 | 8.9 | No; the shard count was still doubling |
| | 12 | Default | 80,000 | 74,098 | 9.7 | 90 | No; saturated, with 101 failed calls |
| `objects`, with the faults below | 8 | | 20,000 | 16,164 | 17 | 95 | No; saturated, with 937 failed calls |

A doubling under load takes minutes, so give a cluster that starts large and busy `--shards` of four for each core.

Two more runs had faults. No call failed, no lease was lost and no job was interrupted. Each cell has the highest wait p99 of a second, and the time until it stayed below 1 s.

| Change, in turn | `packed`, 12 servers, 32,000 cycles/s | `objects`, 8 servers, 10,000 cycles/s |
|---|---|---|
| One machine runs at half speed for 25 s | 1.7 s; 13 s | 5.1 s; 12 s after its end |
| Two are cut off for 15 s | 3.2 s; 13 s | 3.1 s; not within those 15 s |
| They return | 3.4 s; 23 s | 4.9 s; 17 s |
| One is lost | 1.9 s; 7 s | 2.8 s; 13 s |

## Changing the shard count

One run of `growth.json --layout packed --server-cores 4 --shared-cores 24 --server-heap-mib 2500 --enqueue-batch 1000` on a 32-core virtual machine, at 9,000 cycles/s:

| Step | Duration | Highest wait p99 of a second | Failed calls | Lost leases |
|---|--:|--:|--:|--:|
| 64 to 128 shards, while 21 cold servers overload the machine | 183 s | 38 s | 4 | 4,272 |
| 128 to 64, on three servers | 101 s | 1.2 s | 0 | 0 |

On 12 virtual machines of 4 cores, 64 to 128 shards took 106 s at 32,000 cycles/s, and stalled at 48,000, in one run each.
The overload of the table began before its first step, so that row does not isolate it. In the simulation with `s3-standard`, one call on each key that moves takes 0.5 to 0.7 s, and one on each other key up to 0.4 s.

## Other systems

[`testing/competitors/`](../../testing/competitors/README.md) runs `peer.json`. Here each system had 3 cores of one 8-core virtual machine, in turn, and Wayline (d6e9c9c) shared
them with its store. It had 24 shards and 500,000 keys, and PostgreSQL 2M keys. Trials lasted 20 s, and runs differ by up to 40%.

| Cycles/s | PostgreSQL, six runs | Wayline | Against PostgreSQL's best |
|---|---|---|---|
| `packed` | 2,433 to 3,361 | 11,086 | 3.3 times |
| `packed`, with batches of 100 on both sides | 10,820 to 13,351 | 11,863, 14,369 | 0.89 and 1.08 times |
| `objects`, a short probe only | 3,127 to 3,722 | 6,300 | At most 1.7 times |

[Two later comparisons](postgres-comparison.md) on other machines gave lower ratios: 2.2 and 3.0, 0.83 and 0.98, and about 1.2.

**PostgreSQL wins on latency.** Its plain cycle takes 3 to 7 ms. On S3 Standard, each call to Wayline takes at least one write of about 60 ms.

## Interfaces

With a backlog of batches on `s3-standard`, 300 Python worker processes have a median gap between tasks of 106 ms in `packed`, and 204 and 307 ms in `objects` (a9a3d14, 8 cores).

`workloads/interfaces/run`, on a durable store with no added latency. The table is from release 0.1.0 (5b6d1de). Each CLI call starts a JVM,
which is now [about a quarter faster](../decisions/cli-startup.md). One Python worker process completes 370 to 500 tasks/s, on a busy machine.

Median milliseconds a call: the middle of 3 rounds (and the worst).

| Operation | Input | Java | Python | HTTP | CLI |
|---|---|--:|--:|--:|--:|
| acquire |  | 10.3 (15.9) | 7.9 (11.5) | 9.1 (11.7) | 659.0 (677.2) |
| get lease |  | 6.5 (10.7) | 5.3 (7.8) | 6.8 (8.2) | 630.0 (645.1) |
| release |  | 7.1 (10.9) | 5.3 (7.5) | 6.7 (8.3) | 630.2 (646.6) |
| put state | 200 B | 4.2 (4.7) | 4.3 (4.4) | 5.1 (5.4) | 717.0 (747.6) |
| get state | 200 B | 6.9 (7.5) | 4.3 (4.4) | 4.7 (5.4) | 716.3 (755.3) |
| put state | 1 MB | 14.8 (15.0) | 13.7 (14.0) | 13.7 (13.8) | 791.1 (793.4) |
| get state | 1 MB | 11.2 (11.3) | 8.1 (8.4) | 8.5 (8.6) | 665.6 (766.4) |
| put state | 50 MB | 192.8 (198.8) | 181.9 (551.0) | 146.7 (151.1) | 1167.9 (1471.2) |
| get state | 50 MB | 112.9 (176.9) | 93.2 (210.4) | 93.3 (95.4) | 1302.3 (1316.6) |
| enqueue | 1 message | 5.3 (5.5) | 5.2 (5.4) | 7.7 (8.9) | 661.4 (700.6) |
| dequeue | 1 message | 4.1 (4.1) | 3.9 (4.2) | 6.9 (7.8) | 691.6 (694.5) |
| ack | 1 message | 3.3 (3.5) | 3.3 (3.6) | 4.5 (4.5) | 647.5 (703.9) |
| enqueue | 1,000 messages | 8.2 (9.5) | 13.2 (13.7) | 11.1 (11.7) | 790.1 (831.5) |
| dequeue | 1,000 messages | 7.9 (13.1) | 15.8 (16.6) | 13.8 (15.3) | 800.4 (845.6) |
| ack | 1,000 messages | 5.3 (5.7) | 7.1 (8.4) | 6.5 (7.5) | 730.0 (750.6) |
| dequeue task | 200 B | 7.0 (7.5) | 6.7 (7.4) | 9.7 (10.4) | 655.0 (705.5) |
| complete task | 200 B | 4.5 (4.6) | 4.8 (4.8) | 5.4 (6.0) | 716.7 (766.8) |

## Operating runs

`workloads/interfaces/run packed 100000` creates 100,000 groups, of which a fifth stay open, and as many ready tasks and dead letters. Three servers use `s3-standard`, on 7 cores that the two layouts' runs shared (3fdb8681).
The cells are median milliseconds of 3 calls, with 10 and with 100,000. Java (gRPC) and HTTP read one page; Python and the CLI follow pages until they have 100 messages or the end, and the CLI prints every group.

| Operation | Layout | Java | HTTP | Python | CLI |
|---|---|--:|--:|--:|--:|
| list groups | `packed` | 170 / 220 | 139 / 211 | 114 / 217 | 543 / 17,415 |
| list groups | `objects` | 79 / 74 | 73 / 86 | 67 / 96 | 510 / 9,878 |
| list groups, none match | `packed` | 134 / 165 | 161 / 187 | 136 / 178 | 544 / 557 |
| list groups, none match | `objects` | 90 / 367 | 139 / 381 | 60 / 541 | 493 / 898 |
| describe group | `packed` | 292 / 323 | 340 / 311 | 332 / 293 | 673 / 729 |
| describe group | `objects` | 342 / 298 | 368 / 294 | 310 / 280 | 831 / 708 |
| messages of a small group | `packed` | 188 / 445 | 231 / 470 | 232 / 445 | 1,399 / 2,053 |
| messages of a small group | `objects` | 202 / 385 | 208 / 410 | 214 / 405 | 1,327 / 1,874 |
| messages of a key | `packed` | 224 / 287 | 272 / 302 | 199 / 2,233 | 1,414 / 3,785 |
| messages of a key | `objects` | 254 / 238 | 218 / 316 | 166 / 2,516 | 1,407 / 3,917 |
| pause | `packed` | 167 / 203 | 146 / 201 | 125 / 213 | 746 / 684 |
| pause | `objects` | 157 / 175 | 168 / 178 | 146 / 162 | 774 / 770 |
| resume | `packed` | 102 / 214 | 158 / 201 | 112 / 192 | 705 / 760 |
| resume | `objects` | 110 / 155 | 130 / 193 | 166 / 155 | 714 / 724 |
| redrive group | `packed` | 252 / 352 | 214 / 341 | 219 / 313 | 675 / 663 |
| redrive group | `objects` | 175 / 265 | 211 / 260 | 202 / 243 | 673 / 622 |
| cluster status | `packed` | 16 / 40 | 23 / 47 | 9 / 31 | 394 / 365 |
| cluster status | `objects` | 11 / 34 | 21 / 43 | 14 / 35 | 403 / 357 |

The CLI's times include about 380 ms of start-up. Its message listings read all five states, which it did in turn at that commit and now does at once.
The redrive's row is for a group without dead letters left; the first call made all 100,000 ready within 2.0 s in `packed`, and 2.9 s in `objects`.
