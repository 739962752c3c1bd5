# Where the time goes while two servers carry the fleet

- Date: 2027-01-10
- Summary: In `objects`, two survivors are saturated by ordinary cycles. Handshakes matter only for 3 s, and repeated work adds about 15%.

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
