# Twenty times the peak, on release 0.5.0

- Date: 2027-01-10
- Summary: No target holds on shared hosts. Twelve servers held 48,000 cycles/s on quiet ones, and only 32,000 on the final code on busy ones; 24 carried 104,000 outside the limits. Where their time goes, and what limits 100 servers and Amazon S3.
- Supersedes: ten-times-the-peak.md

## The questions

Twelve servers and their generators need about 100 cores, and one machine has neither those nor a network. Four sets of machines answered these in turn:

| Set | Question | Answer |
|--:|---|---|
| 1 | [The earlier runs](ten-times-the-peak.md) lost 44% of each machine to the network's tunnel and steal time. Does that follow packets or bytes? | About half each. Most packets are the clients', and most bytes the store's |
| 1 | Does the rule for a slower machine help? | [Two of its three parts do](../decisions/moves-near-capacity.md#the-rule-for-a-slower-machine) |
| 2 | Does the default shard count hold the rate of `--shards 192`? Does a bucket grow to 24 servers and back under load? | Yes to both |
| 2 | Do a second compiler thread, less read-ahead or a larger heap help? | [Little](../decisions/moves-near-capacity.md#not-kept) |
| 3 | Why does a cluster near its capacity not recover from one slow second? | [Its own moves of shards](../decisions/moves-near-capacity.md) |
| 4 | What does the final code hold? | Below |

## The targets

| Layout, servers, cycles/s | Must hold | Result |
|---|---|---|
| `packed`, 12, 80,000 | The limits for 5 minutes | **Missed;** it collapsed (run 3). 48,000 missed twice for 5 minutes (4, 5), and held for 130 s on earlier code and quieter hosts (1). 32,000 held for 170 s (7) |
| `packed`, 12, 80,000 | A recovery within 5 s from each fault | **Not run at that rate, and missed at lower ones:** 10 to 12 s at 32,000 (7). No job was interrupted |
| `packed`, 24, 160,000 | The limits | **Missed.** Only a step of 168,000 ran, with a goodput of 39,000. No rate held: 80,000 had a wait p99 of 1.1 s (9) |
| `objects`, 8, 20,000 | The limits, and the faults | **Missed.** It carries the rate, but not within the limits (10). 12,000 missed too (11, 12) |

## Method

`peak-small.json --scale X --enqueue-batch 1000 --warmup 60 --audit-fraction 0.01`, without TLS, on cold servers of 4 cores with default settings and the ahead-of-time cache. Each server, pair of store processes and generator had a virtual machine (AMD EPYC).
Three servers of the last set lacked the cache, because its recording timed out: one each in run 6, in the runs on 24 servers, and in the steps on 3 and 6. **Each row is one run.**

**The hosts were shared, and their steal time decides most results.** It moved between the machines within a minute, so choosing machines did not help. The last set ran up to six clusters at once, on 694 cores, which probably added to it. I should have run them in turn.

## The runs

The last columns have the highest steal time of any server, store and generator, in cores of their 4, 4 and 6, and the fewest idle cores of a store and a generator.

| # | Code | Layout, servers | Offered | Seconds | Cycles/s | Wait p99, s | Delivery p99, s | CPU ms a cycle | Failed calls; lost leases | Steal | Idle |
|--:|---|---|--:|--:|--:|--:|--:|--:|---|---|---|
| 1 | Earlier | `packed`, 12, with two and then one cut off | 48,000 | 130 | **48,007** | **0.65** | **0.81** | 0.31 | 0; 0 | 0.3, 0.7, 2.5 | 2.3, 1.3 |
| 2 | Earlier | `packed`, 3 to 24 to 3 | 9,000 | 360 | 8,997 | **0.75** | **0.92** | | 0; 0 | | |
| 3 | Final | `packed`, 12 | 80,000 | 300 | 43,605 | 29 | Over 100 | | 60,189; 29,418 | 0.7, 1.8, 2.0 | 0.6, 1.2 |
| 4 | Final | `packed`, 12 | 48,000 | 300 | 47,982 | 2.4 | 1.7 | 0.33 | 0; 2 | 1.6, 0.7, 3.1 | 2.3, 0.4 |
| 5 | Final | `packed`, 12 | 48,000 | 300 | 48,428 | 3.0 | 13 | 0.37 | 0; 0 | 0.6, 1.2, 2.6 | 1.6, 1.4 |
| 6 | Final | `packed`, 12, with faults | 44,000 | 170 | 43,950 | 3.0 | 5.8 | 0.34 | 0; 2 | 2.0, 0.4, 1.2 | 2.4, 2.2 |
| 7 | Final | `packed`, 12, with faults | 32,000 | 170 | **31,977** | **0.98** | **1.1** | 0.39 | 0; 0 | 1.0, 1.3, 2.0 | 1.9, 1.8 |
| 8 | Final | `packed`, 24 | 104,000 | 120 | 104,295 | 2.0 | 19 | 0.35 | 0; 50 | 1.3, 0.6, 1.1 | 1.9, 1.7 |
| 9 | Final | `packed`, 24 | 80,000 | 120 | 80,016 | 1.1 | 1.2 | 0.38 | 0; 0 | 1.5, 1.0, 2.1 | 1.7, 1.4 |
| 10 | Final | `objects`, 8 | 20,000 | 60 | 21,074 | 5.0 | 40 | 0.66 | 0; 0 | 0.8, 1.3, 0.7 | 0.9, 2.4 |
| 11 | Final | `objects`, 8 | 12,000 | 300 | 12,017 | 1.8 | 1.6 | 0.73 | 0; 0 | 1.2, 1.1, 1.1 | 1.3, 2.9 |
| 12 | Final | `objects`, 8, with faults | 12,000 | 170 | 11,998 | 2.4 | 2.1 | 0.69 | 0; 0 | 1.0, 1.5, 1.5 | 1.2, 2.4 |
| 13 | Final | `packed`, 3 to 24 to 3 | 9,000 | 380 | 8,997 | 1.5 | 1.7 | | 0; 0 | 1.7, 1.4, 2.6 | 1.6, 1.3 |

"Final" is the code of "List the reads of a delayed backlog as a known issue, and update the changelog". "Earlier" is that of "Keep a server's roots when an endpoint or a short delay slows it", with two experiments on half of run 1's servers.

- Every run but 3 reached its check, with no violation and no interrupted job. The bench found a generator limited in run 4, which was paused for 26% of the time, and in no other.
- **Run 3 collapsed.** Follow-ups fell behind by 44 million, the servers had 39 full collections, and the goodput was 22,000. A cycle wrote 13 KB. Its wait p99 is that of the median second. One store machine refused connections for a while, and later a store process ended, with the stores' memory nearly full.
- Runs 10 and 8 were still clearing the cold start's backlog. The earlier `objects` saturated at 16,164.
- The runs of `rate-steps.json` are in [the performance page](../../docs/performance.md#rate-against-servers). Those on 3, 6 and 12 servers had no violation; the overload of 12 failed 5,399 calls and interrupted 6 jobs.
  That on 24 failed 149,000 calls and has no check: the bench gave up its drain with 567,000 tasks left. A second run on 12 was limited by a generator. An earlier one, on quieter hosts and with twice the heap, held 60,000 and had a goodput of 72,000.
- **Run 1 against runs 4 and 5 does not exclude a regression,** because the two builds never ran side by side. In run 5, the cold start's backlog lasted 120 s, and two servers gave up their roots for their store latency.

### Faults

| Highest wait p99 of a second; time until it was below 1 s | Run 1 | Run 7 | Run 6 | Run 12 |
|---|---|---|---|---|
| One is destroyed (run 1: cut off) | 1.8 s; 6 s | 2.5 s; 10 s | 2.3 s; 7 s | 1.6 s; 9 s |
| Half speed for 25 s | | 2.0 s; 10 s | 5.1 s; 30 s | 5.5 s; 37 s |
| Two are cut off | 2.5 s; 7 s | 2.9 s; 12 s | 10 s; over 40 s | 4.3 s; 19 s |
| They return | 0.9 s | 1.6 s, in the last 7 s | | 4.7 s; 17 s |

In run 1 the servers changed their views after 0.8 s and had loaded the shards about 1.3 s later. A wait counts when its job ends, and 85% of the jobs take up to 2.5 s. So a recovery within 5 s needs a stall of under 2 s, with the clients' retries.
In runs 6 and 12 the slow server fell to 3/8 and 4/8 within 9 s, and its calls still waited until the fault ended. I did not find why. The faults came 11 to 15 s after the times that the bench knew, so its `recovery_ms` does not apply.

## Where the time goes

The limits are those of [the fleet](where-the-time-goes.md): the store's median write of 60 ms for each commit in a row, and 135 µs of CPU time a cycle.
A saturated server's process gets about 2.05 of its 4 cores, so 12 could carry 182,000 cycles/s at that cost. Their best goodput, 77,000, is 42% of it. A cycle's latency is 2.5 times its limit in run 1.

| p50 / p90 / p99 / maximum, ms | Limit | Run 1: 12 servers, 48,000 | Run 8: 24, 104,000 | Run 11: `objects`, 12,000 |
|---|--:|---|---|---|
| Enqueue to delivery | 120 | 312 / 430 / 705 / 6,176 | 407 / 717 / 2,408 / 24,707 | 495 / 719 / 2,570 / 8,929 |
| `complete`, with the checkpoint | 60 | 133 / 192 / 346 / 3,317 | 166 / 329 / 870 / 18,120 | 97 / 159 / 410 / 2,439 |
| A follow-up's delivery | 180 | 422 / 583 / 821 / 5,140 | 578 / 4,296 / 20,594 / 36,438 | 670 / 939 / 1,569 / 4,423 |
| The cycle without its work | 180; 267 in `objects` | 454 / 598 / 1,007 / 9,781 | 593 / 1,034 / 3,393 / 42,074 | 599 / 865 / 2,922 / 16,252 |

| A mean completion in the servers, ms | Run 1 | Run 8 | Run 11 |
|---|--:|--:|--:|
| Waiting for a loop or for admission | 3 | 15 | 4 |
| Forwards and loads | 4 | 7 | 4 |
| Waiting for its commit to start | 30 | 40 | 1 |
| The store's write | 90 | 113 | 84 |
| Waiting for its `next` | 1 | 4 | 3 |

| The median server (lowest to highest) | Run 1 | Run 8 | Run 11 |
|---|---|---|---|
| Loops computing, % | 21 (13 to 25) | 24 (15 to 30) | 18 (8 to 22) |
| Sending and receiving | 5 | 5 | 6 |
| Runnable, and waiting for a core | 26 (11 to 32) | 37 (26 to 46) | 30 (20 to 37) |
| In a collection's pause | 2 | 2 | 1 |
| Idle: waiting for the store or for calls | 46 (36 to 72) | 32 (17 to 53) | 46 (33 to 67) |
| Cores: the process, the tunnel, steal time | 1.27, 0.8, 0.1 | 1.48, 1.08, 0.22 | 1.13, 0.91, 0.60 |

Servers use no disk. In a profile at 48,000 cycles/s, the tables had 14% of the process, the peer links' threads 12%, the gateway and gRPC 16%, polling and reading sockets 11%, and the compilers and collections 6%. No class but the sockets' had over 4%.

| A server's traffic for each cycle, with 1.15 KB of payload | Packets | KB |
|---|--:|--:|
| Clients, both ways; 42% of the packets are bare acknowledgements | 8.1 | 4.4 |
| Peers, both ways | 0.7 | 2.6 |
| The store | 0.25 | 5; 11 with a backlog |

The stores' and generators' machines give the tunnel's cost: about 12 µs a packet and 4 ms a MB. That makes 0.16 ms a cycle, and I measured 0.19. Each client has 10 workers on each connection, so its calls rarely share a packet.

### Why the last ones were last

- **A slower machine.** In every run of the last set, some machine lost a quarter to a half of its CPU time to its host. One of 12 servers, or one of 7 generators, has far more than 1% of the calls.
- **The cold start.** The one optimizing compiler is busy for 30 s on a fast machine and for 55 s on a slow one. The backlog lasted 37 s in run 1, and 100 s in run 8.
- **Moves.** A shard that is three minutes old costs its new owner about 100 MB of reads.
- **A backlog costs more than a steady load:** twice the writes, and five times the live heap. So an overload of minutes lowers the capacity.

## What limits 100 servers

On paper, for servers of 4 cores, 1,024 shards and 400,000 cycles/s.

| Item | At 100 | Effect |
|---|---|---|
| Slower machines and faults | Some server is always slow, joining or returning | **The first limit.** One server has 1% of the tasks. It also has 1% of the batches, of the workers' calls and of the follow-ups, so it alone decides the p99. On these hosts that already shows at 24 |
| Overload | Goodput at twice the capacity was 100% of the highest on 3 servers, and under 40% on 24 | **The second.** Work collects on the slowest server, whose pauses then move its shards |
| The shard count | Four doublings from 64, of 4 s each when idle and about 25 s under a light load | None that lasts |
| Peer connections | 396 system calls in each tick of 10 ms | 0.4 cores of each server at 10 µs, against 0.04 at 12. A longer tick is the remedy |
| The task queue's coordinator | One loop passes over 1,024 loads up to 100 times a second, and twice a second over 256 × 1,024 pairs | Its loop becomes the busiest. The 10 ms between matches would have to grow with the partitions |
| A failover's reads | Each server that takes a shard reads its log's whole tail, up to 12 MiB | Constant for each shard |
| An empty dequeue, and a queue's counts | Each asks every shard | It waits for the slowest server. In the overload of 24 servers, the bench got no lower count for 90 s |
| Heartbeats | 500 a second from each server | A few percent of a core |
| The store | About 8,000 writes/s and 2.4 GB/s | Within the request limits of a scaled bucket |

## What limits `objects` on Amazon S3

On paper; nothing ran on Amazon S3. Run 11 made 2.4 writes and 1.5 reads a cycle.

| Limit | Cycles/s |
|---|--:|
| A new bucket: 3,500 writes/s | 1,450 |
| 16 prefixes, each scaled to 3,500 writes/s | **23,000** |
| Their 5,500 reads/s each | 58,000 |
| Eight of these servers (run 10) | 21,000 |

More needs S3 to split the prefixes further, which it decides by itself. The cost comes first: at $12.50 per million cycles, 20,000 cycles/s are $900 an hour, against $24 for run 1's 48,000. The 512 slots give 400 loops one or two each, so the busiest has 1.56 times the mean.

## What stands in the way

A cycle takes 0.31 ms in the process and 0.19 in the tunnel, so 80,000 cycles/s need 3.3 of each server's 4 cores before any steal time. That leaves nothing for the cold start's backlog, or for a fault. Real network cards should return most of the tunnel's part; this was not measured.
Next: limit the read-ahead after a move, slow the tasks when their follow-ups fall behind, and let a server on a 16 GB machine use more than 4,900 MiB.
