# What limits the fleet

- Date: 2027-01-08
- Summary: CPU time limits the fleet of 30,000 connections; the runs in both layouts.

With [batches spread over the loops](../decisions/spreading-backlogs.md), `packed` meets its aims in three of three runs (cycle p50 450 ms, p99 750). `objects` is within the workload's limits, but misses its
aims of 600 and 950 ms with 678 and 1,246. At acd4d1e it had finished only 7,038 cycles/s. Matching, the table, pings and the generators all changed in between, and their gains were not separated.

**The bottleneck is CPU time.** The servers use 9.4 of 12 cores, or 1.18 ms a cycle, against 0.86 with single calls on 3,000 plain connections. That allows 10,200 cycles/s if all loops were equally busy, and
they are not. The virtual clock, whose costs are those without TLS, gives a p50 of about 460 ms.

A profile of one warm server (6405f85, 8 s at 7,700 cycles/s). The rows overlap:

| Part | Share |
|---|--:|
| System calls | 22% |
| Sending store requests | 13% |
| Sending responses, one packet each | 10% |
| BoringSSL | 8% |
| The control loop, which carries the forwards | 8% |
| Compilers, a minute after the start | 7% |
| Collector | 6% |
| Applying commands to roots | 4% |

I suspected TLS handshakes with the store, which closes a connection after 100 requests. All of BoringSSL is only 8%. The cost follows the count of packets: 3.6 calls and about 3.5 store requests a cycle.
With idle workers, `next` is mostly empty, so a cycle has both a `complete` and a `dequeue`. A `next` that may wait would save one call; it was not tried.

## Runs that failed or remain unexplained

One run each, 7ed5091 and then 85c552f, on an otherwise idle machine. That commit precedes moves, the key prefetch, the new matching and all CPU work. None of the three was repeated afterwards.

| Run | 7ed5091 | 85c552f |
|---|---|---|
| `--find-max`, 2 cores, `objects` | 7,777 cycles/s | 7,345 |
| The same in `packed` | 11,525 | No result within 720 s |
| `scarce-workers.json`, `objects`: delivery p99 | 5.0 s | 20 s; [matching](../decisions/consumer-matching.md) has changed since |

The fleet over HTTP keeps the rate in `packed` at 437cf48, on 9.1 cores, but with a wait p99 of 3.1 s. The cause was [in the bench](fleet-http.md).

## After tasks were kept on their keys' server

At 771e27c `objects` meets its aims in three of three runs, alternated with 7ed5091 and with under 0.3% of steal time: 539 / 908, 538 / 940 and 523 / 899 ms, at 1.03 to 1.10 ms a cycle.
The changes to [batches and matching](../decisions/overlapping-next.md) and to [the transports](transport-cpu.md) were measured together here. Shortened runs without the cache had missed, because their window included the cold start's backlog.
