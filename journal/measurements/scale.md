# Scale and long runs

- Date: 2027-01-08
- Summary: Runs at ten and twenty times the peak, on up to 30 servers, and for one hour.

[Ten times the peak](ten-times-the-peak.md) has newer runs. Except for the first two sections and the last, the runs here are from builds before steps 12 to 16 of
[server speed](server-speed.md). They were too expensive to repeat.

## Slower machines

Twelve servers left their limits with 28 of 48 cores in use, so I expected a hot root. There is none. On the virtual clock, ten times the peak stayed within the limits, with the busiest loop at 87% and the mean at 72%.
On twelve real servers, each one's loops were within 8% of each other, and no control loop exceeded 25%.

Three of those machines were about half as fast as the others:

| 80,000 cycles/s offered, one cold run, equal shares | The three | The other nine |
|---|---|---|
| Admission delay, ms | 400 to 2,900 | 6 to 25 |
| Commits/s | 26 to 61 | About 170 |

Their roots grew to 1.2 to 2.7 MB between commits, and collections took up to 55% of their CPU time. A consumer has one call at a time, so consumers accumulated in those servers' queues and were missing on the others.
The follow-up backlog reached 7 million messages. The rule for a slow server did not apply, because it watches loop lag, which admission keeps low.

`ShareLimit` now lowers the share of a server whose calls wait for CPU time while its peers have some to spare. In the model, four servers of which one is half as fast carry all 1,206 cycles/s with it.
Without it they carry 1,074, and the wait p99 rises past 5.5 s. `JobCycleModelTest` keeps that case.

The first version compared CPU percentages. On real servers it fired during compilation, when every server is busy for a different reason.

### What remains

On 6360fcd1 the rate of tasks held in all runs, but they measured only 30 s, and the earlier decline began after about a minute. The last section has the figures.
Two more runs never started: servers of an earlier run were still using the new store's address.

- **The cold start decides the result.** Twelve servers have a backlog of about 3 million messages after the warm-up. Sixteen with a ramp of 25 s had a wait p99 of 440 to 830 ms. Six cleared their backlog 40 s after the load began.
- **`ShareLimit` acts too readily in a general overload.** One run of twelve logged 38 limited shares, and eight servers had one at once. Each step moves roots. No control ran without it, so its net effect on real servers is unknown.
- **A saturated server commits ever more rarely.** The slowest had 9 commits/s, writes of 5 MB, and 0.7 cores of collections.
- **Two returning servers became the busiest.** They applied 28,000 and 36,000 commands/s against their peers' 20,000. Another machine then had 27% steal time, so the cause of that run's 78 lost leases is not isolated.

## Ten and twenty times the peak, from a cold start

**No run was within the limits.** The workload is `peak-small.json` with `--scale`, and `packed` has 16 shards for each server. Each server had 4 cores of its own virtual
machine and no ahead-of-time cache. Store and generator machines had 6 or 8 cores. The network is tunnelled (MTU 60,000), the machines differ in speed, and steal time reached 17%.

Only the two runs in bold reached their final check. The others were stopped after the measurement: their rate is the mean, and their wait the range, of one sample in each 5 s,
and their failed calls are those samples' sum. No run reported a violation.

| Layout, offered cycles/s | Server, store, generator machines | Commit | Cycles/s | Wait p99, s | Delivery p99, s | Failed calls |
|---|---|---|--:|---|--:|--:|
| `packed`, 80,000 | 12, 3, 10 | d6d8bf9 | 43,300 | 11 to 40 | 74 | 24,567 |
| | | d6d8bf9 | 59,700 | from 7.7 | 65 | 1,142 |
| | | d6d8bf9 | 22,500 | from 18 | 80 | 219,075 |
| | | 7ed5091 (release 0.2.0) | 78,200 | 6.8 to 25 | 75 | 772 |
| | | d6d8bf9, with clients that avoid no slow link | 61,000 | 11 to 52 | 76 | 11,686 |
| | 12, 8, 13 | 3c18efe; the stores were stopped in its last seconds | 58,400 | from 5.3 | 59 | 17,521 |
| The same with faults | 16, 3, 10 | 0aecb38, with the client of 3c18efe | 42,000 | from 6.4 | 71 | 182,361 |
| `packed`, 160,000 | 30, 8, 18 | d6d8bf9 | **164,823** | **8.5** | **73** | **2,074** |
| `objects`, 20,000 | 8, 4, 9 | d6d8bf9 | **20,696** | **6.4** | **20** | **0** |
| | 8, 8, 13 | 3c18efe | 19,000 | 3.0 to 9.5 | 8 | 0 |

"From" means that over 1% of some sample's cycles failed. The run of 30 servers lost 1,204 leases and interrupted 137 jobs; at least one of its generator machines had no idle time.
The faults were a destroyed machine, a delay of 250 ms for 15 s, and two servers cut off for 15 s. That run missed the limits before its first fault, so it shows nothing about recovery.

**Release 0.2.0 missed the limits too, but kept its rate of tasks, and these builds lose it after about a minute.** That is one run against five, and the cause was not isolated:

- Every `packed` run falls behind on follow-ups during the cold start, by millions of messages, and never catches up under load.
- The tunnels took 1 to 1.5 cores on each server. A small write took 160 to 240 ms on average in place of 60, and roots grow with the time between their commits: the mean write had 860 KB, against 430 KB in 0.2.0.
- Clients avoided every link that was slower than their fastest, so one server forwarded 0.58 commands for each that it applied, against 0.20. I guessed that this was the
  whole cause. Without it the decline was only slower. Clients now avoid at most one link (accd8e1).
- I then guessed that three store machines were too few. With eight, the median wait was 240 to 470 ms for half a minute, but the p99 stayed above 5 s and the decline followed.
- In the worst run, each server that was inspected had two or three full collections, of 0.6 to 1.8 s on average, and one had 134,000 open calls in 1.5 GB of live heap. Such a pause can exceed the failure timeout. Each
  server saw 45 to 95 views, but so did those of 0.2.0.

Not tried: the ahead-of-time cache, a ramp of the load, and warm servers. The decline [did not reproduce on two or three servers](overload-decline.md).

## More servers

Each server, store process and generator had its own 8-core virtual machine, with tunnelled networking and heavy, uneven steal time.
These machines could not carry `peak.json`'s payloads at 8,000 cycles/s for three servers (wait p99 6.3 s), so the table uses checkpoints of 200 to 600 B, messages of
100 to 200 B and no preload.

| Layout | Servers | Offered cycles/s | Cycles/s | Wait p50 / p99, ms | CPU, ms a cycle | Follow-up backlog flat |
|---|--:|--:|--:|--:|--:|---|
| `packed` | 3 | 8,000 | 8,003 | 326 / 806 | 0.69 | yes |
| `packed` | 6 | 16,000 | 16,029 | 294 / 887 | 0.72 | no |
| `packed` | 12 | 32,000 | 32,012 | 378 / 1,237 | 0.83 | no |
| `packed` | 30 | 80,000 | 68,734 | 1,429 / 17,236 | 0.91 | no; 15,571 calls failed |
| `packed`, `hot-queue.json` | 30 | 32,000 | 31,979 | 307 / 1,592 | 1.36 | no |
| `objects` | 3 | 8,000 | 8,007 | 232 / 486 | 0.86 | yes |
| `objects` | 6 | 16,000 | 15,978 | 335 / 810 | 0.83 | no |

During the `hot-queue.json` run one server's machine was destroyed, and three were cut off for 8 s. No call failed and no lease was lost.
Ownership ignores how slow a server is, so the slowest machine limits a cluster.

That run also had 89 hot-lease grants out of order, one of them while calm; [hot leases](hot-lease.md) has the fixes.

Steps 12 to 16 and quieter machines together took the p99 from 806, 887 and 1,237 ms to about 515, 600 and 870 at 3, 6 and 12 servers.
CPU still rises by 28% from 3 to 12. Two likely causes, neither isolated: the share of forwarded commands grows from 67% to 92%, and each loop
spreads them over 11 connections instead of 2, so a system call carries fewer. One of the three 12-server runs fell behind by 1% of its
messages throughout, for an unknown reason.

## One hour

`--scale 0.5`, no preload, on separate machines, with a build from before the JVM tuning. The live checkpoints are about 9.0 GB (calculated from the workload).

| Layout | Wait p50 / p99, ms | Lowest heap in each 10 minutes, GB | Mean write in the second and last 10 minutes, KB | Stored after the run, GB |
|---|--:|---|--:|--:|
| `objects` | 212 / 544 | 0.4, 0.9, 1.1, 1.3, 1.6, 1.1 | 12.8, 13.2 | 12.1 |
| `packed` | 237 / 536 | 0.5, 1.7, 1.9, 1.8, 1.9, 1.8 | 120, 127 | 10.3 |

## Other runs of those builds

- On SeaweedFS 4.18, with everything on 8 cores and `peer.json` with fewer keys, `objects` reached 1,183 cycles/s within the limits. `packed` finished 7,457 of
  8,000 offered cycles/s after a cold start, with a wait p99 of 1,020 ms.
- One partition that was offered 80,000 single-message enqueues/s failed calls, and its delivery fell a minute behind.

## The runs of 6360fcd1

Commit 6360fcd1, `peak-small.json` with `--scale` and `--duration 30`. The machines' tunnelled network (MTU 60,000) cannot carry the full payloads. Each server has 4 cores of its own
virtual machine, and starts cold with the ahead-of-time cache. `packed` has 16 shards for each. Three servers have one store machine and three generator machines (`objects`: 4 and 6 in all). The machines differ in speed.

**Every run carried at least 98% of its offered rate, and none was within the limits.** The backlog of the cold start outlasts the warm-up of 30 s.

| Layout | Servers | Offered | Cycles/s | Wait p99, s | Delivery p99, s | Failed calls | Lost leases |
|---|--:|--:|--:|---|---|--:|--:|
| `packed` | 3 | 20,000 | 19,681 | 1.1 | 1.7 | 0 | 0 |
| | 6 | 40,000 | 40,621 | 1.3 | 11 | 0 | 0 |
| | 12 | 80,000 | 83,307 | 5.0 to 23 | 21 to 42 | 76 | 621 |
| | | | 91,281 | 1.6 to 13 | 18 to 34 | 540 | 0 |
| | | | 85,620 | 3.0 to 24 | 20 to 44 | 63 | 127 |
| | 24 | 160,000 | 168,379 | 5.2 to 32 | 25 to 48 | 2,281 | 3,614 |
| `objects` | 8 | 20,000 | 21,850 | 2.3 to 6.3 | 14 to 18 | 0 | 0 |

A range is that of the single seconds, in a run that was stopped before its final check. Its counts include the warm-up, and its interrupted jobs are unknown.
With 12 and 24 servers, 3.5 to 16 million messages were still waiting at the end. The generators' own delays were not measured, so these runs may partly measure them.

One run had faults, on 16 servers at 80,000 cycles/s after `--ramp 25`. No call failed and no job was interrupted, but 78 leases were lost.

| Change, in turn | Highest wait p99 of a second, s | Below 1 s again after |
|---|--:|---|
| None, for 15 s | 0.83 | |
| A machine is destroyed | 2.3 | 13 s |
| One is delayed by 250 ms | 3.2 | 10 s |
| The delay ends | 1.0 | 4 s |
| Two are cut off for 12 s | 3.2 | Not within those 12 s |
| They return | 8.5 | Not in the remaining 11 s |
