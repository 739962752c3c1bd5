# Looking for the decline of twelve overloaded servers

- Date: 2027-01-08
- Summary: An unsuccessful search, on small clusters, for the cause of the decline of twelve overloaded servers.

## Problem

At [ten times the peak](scale.md), `packed` lost its rate of tasks after about a minute, and 7ed5091 (release 0.2.0) did not. A `--find-max` on three servers of
2 cores also hung with little CPU use on 85c552f.

**The decline did not reproduce on two or three servers, and no code changed here.** Later samples of every loop pointed to [slower machines](scale.md#slower-machines). The search was not run again.

All real runs are `peak-small.json` in `packed` on one 8-core virtual machine, from a cold start without the ahead-of-time cache. Each build used its own generator.
Runs were stopped before their final check, and none had reported a violation. The four machines differ in speed by a factor of up to 2.7, so compare only within one.

## The servers as the bottleneck

Three servers share 3 cores and are offered 7,000 cycles/s: `--scale 0.875 --shared-cores 3 --server-cores 2 --shards 24 --server-heap-mib 1720 --stores 1`. The order of the builds rotated.

| Machine | Build | Cycles/s in each 30 s | Failed calls | Lost leases |
|---|---|---|--:|--:|
| 1 | 7ed5091 | 1,361, 7,134, 9,572, 9,270 | 2,665 | 2,824 |
| | 70c3d6d | 1,979, 4,847, 8,050, 8,938 | 87,778 | 0 |
| 2 | 7ed5091 | 2,334, 4,532, 5,981, 6,084 | 2,414 | 2,972 |
| | 70c3d6d | 1,904, 3,853, 6,905, 8,774 | 126,283 | 0 |
| 3 | 7ed5091 | 900, 2,910, 1,093, 5,537 | 107,514 | 8,324 |
| | 70c3d6d | 877, 2,310, 2,699, 2,882 | 390,714 | 1 |
| 4 | 7ed5091 | 938, 2,276, 5,853, 5,206 | 43,155 | 4,387 |
| | 70c3d6d | 939, 1,171, 2,229, 4,558 | 440,066 | 15 |

The new build's rate rose in every period. It finished 11% fewer cycles in total, from 38% fewer to 13% more on one machine. It keeps its leases, and fails 6.7 times as many calls.
On machine 1, the only one inspected, those were enqueues and state reads; 7ed5091 also failed completions, acks and extensions.

## The guesses

| Guess | Verdict |
|---|---|
| Request records fill the [state budget](../decisions/full-server.md) | Wrong |
| `CallScheduler` | It lowers the goodput of an overload, but the rate does not decline with time |
| Growth for a backlog, and the moves after it | No effect in the model. Still open, because its timing fits |
| Commit pacing, key prefetch | No effect in the model. Not removed on real servers |

**Memory.** Records took about 105 bytes a cycle. For one of the twelve servers that is 40 MiB after a minute, and 250 MiB at the retention of 370 s, of a budget of 1,225 MiB.
`wayline_memory_refusals_total` was 0 in all 877 samples. In the table's runs of 70c3d6d, a server had at most 27 MiB of records and 35 MiB of other state, of 430 MiB.

**The model.** Each mechanism was disabled by itself, with one seed. The first column is `--servers 6 --cores 1 --shards 24 --rate 4000 --slowdown 4`; those runs stalled or
exhausted their 4.3 GB heap before second 25. The others are `--servers 3 --cores 1 --shards 12 --rate 1000 --slowdown 7 --consumers 0.06`, in which follow-ups accumulate.

| Cycles/s | 6 servers, seconds 10 to 15 | 3 servers, 10 to 15 | 3 servers, 85 to 90 |
|---|--:|--:|--:|
| The old core (91566d0) | 3,836 | 833 | Not reached |
| 70c3d6d | 3,034 | 883 | 1,074 |
| No scheduler | 3,946 | 982 | 975 |
| No partitions added for the size of a backlog | 3,034 | 883 | 1,055 |
| A backlog counts eightfold, as in a larger cluster | 3,034 | 883 | 1,041 |
| The same without moves | 3,035 | 881 | 1,001 |
| No prefetch | 3,032 | 880 | 1,050 |
| No pacing | Not run | 883 | 1,074 |

With six servers the scheduler costs 23%, more than the [7% measured with three](../decisions/admission.md). A cycle had about twice the commits with it (0.036 against 0.019, in adjacent periods).

**Disabling the scheduler is no fix.** On the real servers above, all four such runs collapsed to 3 to 31 cycles/s in their last 30 s. That build has no defence against
lag at all, because the scheduler replaced the refusal of enqueues. The model has no cold start, and does not show this.

**Moves.** Two servers of 2 cores were offered 12,000 cycles/s (`--scale 1.5 --shards 32 --server-heap-mib 3700`). The backlog reached 3.0 to 3.4 million messages.

| Machine | 7ed5091, cycles/s in each 30 s | 70c3d6d |
|---|---|---|
| 1 | 6,341, 9,584, 8,614, 8,199 | 5,768, 9,564, 11,174, 12,202 |
| 2 | 4,998, 9,042, 9,301, 8,849 | 4,492, 8,721, 7,377, 7,627 |

Both runs of 70c3d6d had moved about 50,000 messages after a minute, and moved 480,000 more in the next 20 s. One beat its control and one did not. With ten times the peak, more queues
double their partitions at about that time, and spreading does not yield to a lagging loop.

## Idle servers can mean a saturated generator

Three servers of 2 cores leave 2 of 8 cores for the generator and the store. At 7,000 offered cycles/s, one sample of 70c3d6d had 1.84 cores in the generator and 0.4 in each server.
Both builds were still draining about 80 s after the measurement. That resembles the search that hung, but does not prove its cause.

My first pair of these runs had 822 cycles/s for 70c3d6d and 2,913 for 7ed5091, which looked like the regression. With the machines exchanged they had 3,285 and 1,809.

## Release 0.2.0 declines too

Twelve servers again, on one set of machines, with a ramp of 60 s to 80,000 cycles/s. One run each, in this order, stopped after the measured minute; figures are from one sample in each 5 s.

| Servers | Mean cycles/s | In the last sample | Wait p50, ms | Failed calls |
|---|--:|--:|---|--:|
| 437cf48 | 78,700 | 71,821 | 231 to 503 | 355 |
| 7ed5091 | 49,100 | 18,931 | 262, rising to 6,287 | 13,291 |

That reverses the first comparison, so the decline is not new, and it needs no moves. Both builds fell behind on follow-ups. 437cf48 left the limits at about 60,000 cycles/s, with
only 28 of 48 cores in use, which suggests a few saturated loops or machines. The loops' lags were not sampled.
