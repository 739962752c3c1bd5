# Where the time goes while two servers carry the fleet

- Date: 2027-01-10
- Summary: The goal is missed. In `objects`, two survivors are saturated by ordinary cycles, and no change made those cheaper. In `packed`, a failover's wait p99 fell by 20 to 39%.

## The question for a machine of 32 cores

While one server of three is lost, how do the survivors' 8 cores divide among handshakes, loads of moved roots, repeated work and ordinary cycles in `objects`? And what does each change gain there?
The fleet, its store and its generators need about 28 cores, so a smaller machine cannot answer that.

## Method

`peak.json --connections 30000 --secure --enqueue-batch 1000 --server-cores 4 --ramp 15 --warmup 42 --duration 27`, with 3% of the keys preloaded and no ahead-of-time cache, on an idle virtual machine of 32 cores (AMD EPYC).
One server is killed 6 s into the measurement, and started 20 s later. So this is a diagnosis, and not a run of `peak-failover.json`.
async-profiler sampled the servers every 3 ms, and its cost is included. A sample belongs to a handshake or a load if any frame does, and otherwise to its innermost frame of Wayline. Counts and the loops' times come from `timeline.csv`.

The job is a stream, so its phases are those of single requests, and its "machines" are the survivors' eight loops. The [limits](where-the-time-goes.md#method) are 0.30 ms of CPU time a cycle, and 207 ms for a wait.
Two survivors have 1.0 ms for each of 8,000 cycles/s, with nothing left to clear a backlog.

## Before

Commit 542c5144. Each cell is the range of three runs, with 0.2 to 1.3% of steal time. None had a violation, a failed call or a lost lease.

| | Three servers, the last 12 s | The first 3 s after the kill | Two servers, the next 16 s |
|---|--:|--:|--:|
| Cycles/s, of 8,000 | 7,990 to 8,010 | 2,900 to 3,650 | 5,880 to 6,970 |
| CPU ms a cycle (limit 0.30) | 0.93 to 1.03 | 2.2 to 2.9 | 1.12 to 1.29 |
| Wait p50 of the worst second, ms (limit 207) | 343 to 352 | 1,390 to 1,870 | 2,710 to 2,880 |
| Wait p99 of the worst second, ms | 704 to 776 | 2,840 to 3,510 | 6,400 to 8,990 |
| **Share of the CPU time, %** | | | |
| Handshakes and other set-up of connections, the store's too | 2 to 3 | 16 to 20 | 2.5 to 7.6 |
| Loading the content of roots, mostly the cycles' own keys | 2.9 to 3.5 | 2.2 to 2.7 | 2.5 to 3.0 |
| Compilers | 5 to 6 | 16 to 19 | 8 to 12 |
| Collector | 3 to 4 | 1 to 4 | 5 to 6 |
| Rules, roots, routing and frontend | 33 to 34 | 18 to 20 | 28 to 33 |
| Store client | 22 to 24 | 10 to 11 | 17 to 20 |
| Client transport and peer links | 16 to 17 | 11 to 15 | 14 to 15 |
| Event loop, `recv` and TLS decryption | 12 to 13 | 16 | 14 |
| **For each cycle** | | | |
| Calls; retried calls | 3.0; 0 | 2.6 to 3.2; 0.11 to 0.18 | 3.0 to 3.2; 0.03 to 0.07 |
| Commands | 5.6 | | 6.8 to 7.0 |
| The two servers' forwards | 0.25 to 0.27 | | 1.0 to 1.4 |
| Store reads; writes | 1.13; 2.40 | | 1.23 to 1.30; 2.47 to 2.52 |
| Lost CASes | 0 | 0.01 to 0.03 | 0.003 at most |
| **A loop's time, %** | | | |
| Computes; is in the kernel, mostly sending | 38 to 43; 15 | 57; 17 | 59 to 63; 20 to 21 |
| Waits for a core | 7 to 8 | 20 | 13 to 19 |
| Waits for clients and the store | 34 to 40 | 6 | Under 7 |
| **A mean completion, ms** | | | |
| Admission; write; reply | 4; 73; 0 | 110 to 450; 137 to 168; 0 to 3 | 110 to 300; 101 to 145; 106 to 240 |

Empty cells, and the first 3 s of two runs' loops, were not sampled in time. Servers use no disk. Neither survivor is last: both are saturated, and the slowest calls are those that wait for admission.

Release 0.5.0 alternated with these runs. Its two servers completed 6,470 to 6,940 cycles/s at 1.12 to 1.20 ms, and its whole runs took 1.15 to 1.21 ms a cycle against 1.18 to 1.30.
Its calm wait p99 was 583 and 603 ms in the two runs that had cleared their start's backlog, so the fixes of 0.6.0 had lengthened that tail.

A first run on a slower host, with 9% of steal time, was saturated by three servers already: 1.4 ms a cycle, and 1.54 with two. Two identical builds, side by side on that host, differed by 16%.

### What follows

- **The machines are busy, and mostly with ordinary cycles.** At the calm price, those explain 77 to 92% of the time with two servers. The rest is forwards, commands, the compilers and the collector.
- **Moved roots and lost CASes are negligible.** I had expected both to matter.
- **The first 3 s lose about 14,000 cycles,** which saturated survivors never make up. Handshakes and the compilers take over a third of that time.
- **The core has no hot spot.** On the slower host, its largest class had 1.9% of the samples. `send` and `writev` had 17%.

## After

Commit 638b7224, with the same method, alternating with 542c5144. **That host was disturbed:** the steal times were 34, 13 and 13% before, and 26, 0.2 and 10% after. So the table has the one quiet run, and the series shows no gain by itself.

| | Three servers | The first 3 s | Two servers |
|---|--:|--:|--:|
| Cycles/s | 8,017 | 4,159 | 7,401 |
| CPU ms a cycle | 0.91 | 1.84 | 1.05 |
| Wait p50; p99 of the worst second, ms | 331; 575 | 1,512; 3,313 | 2,406; 6,692 |
| Connections; loads, % of the CPU time | 2.2; 2.8 | 17.1; 2.7 | 2.2; 2.5 |
| Compilers; collector | 6.0; 3.6 | 17.4; 1.7 | 11.7; 5.8 |
| Rules and frontend; store client | 33.0; 24.9 | 22.4; 10.4 | 31.2; 19.2 |
| Client transport and peers; event loop | 16.1; 11.5 | 12.9; 15.4 | 13.4; 14.1 |
| Commands; forwards a cycle | 5.6; 0.27 | 4.8; 1.02 | 6.9; 0.91 |
| A loop computes; is in the kernel; waits for a core, % | 37; 15; 7 | 59; 15; 23 | 55; 20; 16 |
| A completion's admission; write; reply, ms | 4; 73; 0 | 389; 175; 3 | 83; 110; 257 |

The two servers of the other five runs completed 2,699, 5,600 and 6,717 cycles/s before, and 4,752 and 7,215 after. The first run of each failed 2,295 and 3 calls, and none had a violation.

### Each change

Most were timed in one pair at half size, or on the virtual clock, because one machine served all of this work. So the single gains are weak evidence.

| Change | Own gain | Evidence |
|---|---|---|
| [A moved shard is read as it is needed](../decisions/shard-takeover.md) (two changes) | 374 to 146 MB read in 5 s; recovery 3.5 to 1.6 s | One pair |
| [Late completions first](../decisions/work-that-feeds-itself.md) | Calls of over 1 s: 533 to 211 | Virtual clock, one seed |
| Consumer transfers wait | Recovery 11.1 to 5.7 s | One pair, 9% of steal time |
| Preloaded keys stay | Key reads a cycle: 1.19 to 1.14 | Virtual clock, one seed |
| A shorter retry delay for batches | Not timed alone | |
| [The failure timeout after a pause](../decisions/failover-connections.md) | One survivor takes over 0.7 s sooner | Two faults |
| No certificate compression, and no look-up of an absent certificate | 4% of a full handshake | Profile |
| [Earlier hedges of transfers](../bugs/store/transfer-window-delays-hedges.md) | Wait p99 660, 550, 561 to 570, 540, 550 ms | Three alternating pairs |
| [Store connections are kept](store-requests-of-a-cycle.md) | 1.19 to 1.03 connections for 100 requests | One pair |

Tried and reverted: standby connections, earlier handshakes, an early ping, a faster start, deferred HTTP responses, and [two JVM settings](../decisions/inlining-and-young-size.md).

### The whole workloads

Commit 842b41d9 against 0.5.0, alternately, each with its own bench and ahead-of-time cache. The layouts ran on different machines. Every run reached its history check, and none had a violation, a failed call, a lost lease or an interrupted job.
`peak-failover.json` with the fleet must have recoveries of at most 3 s, and a wait p99 of at most 1.5 s. **No run met both.**

| Layout | Release | Steal, % | Cycles/s | CPU ms a cycle | Wait p99, s | Kill, pause, isolation, s |
|---|---|--:|--:|--:|--:|---|
| `objects` | 0.5.0 | 0.2 | 7,910 | 1.13 | 6.0 | 3.7, 37.8, 37.6 |
| | 0.6.0 | 0.0 | 8,001 | 1.01 | 3.0 | 8.0, 12.7, 15.7 |
| | 0.5.0 | 0.0 | 8,000 | 1.00 | 3.5 | 10.6, 27.1, 4.1 |
| | 0.6.0 | 0.0 | 8,000 | 1.01 | 3.5 | 7.2, 11.3, 3.8 |
| | 0.5.0 | 0.1 | 8,000 | 1.02 | 3.8 | 16.8, 10.4, 4.6 |
| | 0.6.0 | 1.5 | 7,865 | 1.15 | 5.2 | 26.4, 11.9, 35.1 |
| `packed` | 0.6.0 | 1.0 | 8,000 | 0.60 | 1.2 | 1.1, 3.5, 2.0 |
| | 0.5.0 | 1.0 | 7,999 | 0.59 | 2.0 | 1.4, 4.5, 4.9 |
| | 0.6.0 | 0.6 | 7,996 | 0.57 | 1.4 | 1.3, 5.2, 2.0 |
| | 0.5.0 | 1.7 | 7,998 | 0.62 | 1.9 | 2.1, 5.6, 3.1 |
| | 0.6.0 | 2.6 | 8,001 | 0.66 | 1.8 | 1.9, 5.9, 3.2 |
| | 0.5.0 | 3.7 | 8,001 | 0.66 | 2.3 | 3.5, 5.8, 2.9 |

In `objects` the ranges overlap, so **no gain is shown there.** In `packed` the wait p99 is lower in each pair, and the store costs about 4% more, probably for the log's read-back.

The other workloads ran once each, and not against 0.5.0. Their steal time was at most 3%.

| Workload | `objects` | Goal | `packed` | Goal |
|---|---|--:|---|--:|
| The fleet: CPU ms a cycle (wait p99, ms) | 0.85 (587) | 0.60 | 0.43 (521) | 0.30 |
| The fleet over HTTP | 0.82 (577) | 0.70 | 0.48 (492) | 0.40 |
| `total-crash.json`: recoveries, s | 11.8, 13.9, 26.7 | 12 | 15.1, 8.8, 9.5 | 12 |

## What stands in the way

- **Two servers of `objects` have no spare CPU time.** They complete at most 7,400 cycles/s at 1.05 ms, so a backlog grows until the third returns. That needs a cycle that is about a quarter cheaper.
- **The cycle has no large removable part.** [One server without peers](../decisions/inlining-and-young-size.md) takes 0.69 to 0.86 ms. `send` is 19% of that, and [over half of a loopback `send`](store-requests-of-a-cycle.md) wakes its receiver.
  Of 3.6 store requests a cycle, at most 0.06 are waste. Fewer requests need another stored format, which is what `packed` is.
- **A first failover runs new code.** The compilers take a sixth of the survivors' time in its first 3 s, and 30% after [a total crash](total-crash-critical-path.md).
- **In `packed` the pause is the slow fault,** at 3.5 to 5.9 s. It was not traced at full size.

Not yet tried: a server that was restarted 30 s earlier lowers its weight 3 to 4 s into the next fault, although it has only one peer. Clients do not route their retries, so forwards stay at several times their calm count for 20 s.
