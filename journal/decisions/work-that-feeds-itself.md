# The work that a lagging server adds

- Date: 2027-01-10
- Summary: Two saturated servers read keys twice, moved consumers in circles and started jobs ahead of late completions. Removing that shortened a failover, but a cycle's cost hardly changed.

## Problem

A failover in `objects` that fell behind took a third more CPU time for each cycle, and never recovered. The question for the runs on a virtual machine of 32 cores was which counts grow while two servers are behind,
and whether the changes below shorten the recovery on real servers.

## Method

**Real servers:** two clusters side by side on that machine, each with half of the fleet: three servers of 2 cores, 15,000 TLS connections, and 3,000 cycles/s, which two servers can just carry. One server was killed for 15 s.
The host was slow: a calm cycle took 1.0 ms. A patch counted commands, loads and requests by kind. Two identical builds have differed by 16% in such a pair, so trust the counts more than the times.

**The model:** `JobCycleModel` with `--rate 1000 --cores 2 --partition-work 1100 --enqueue-batch 125 --slowdown 5 --small --lost-servers 1 --loss-second 9 --seed 9203000`, and a patch.
That scaled the acquisition windows and the admission's step down, let workers follow `idle_partition`, ended the lost server's calls after 300 ms, and made the survivors 2.3 times slower for 3 s, for handshakes and compilation.

## What grows

Real servers before the changes, one run. "Behind" is 5 to 17 s after the kill, at 3,100 cycles/s.

| For each cycle | Calm | Behind | Cause |
|---|--:|--:|---|
| Reads of keys | 1.02 | **1.36** | A key that was read ahead left after 600 ms, before its acquisition |
| Polls that the coordinator transferred | 0 | **0.27** | Polls waited 400 to 700 ms for admission, where no partition counted them |
| Forwarded completions and task polls | 0.19 | **0.63** | Those transfers, and clients that reconnected to a random survivor |
| `next` commands | 0 | 0.46 | A backlog comes and goes with each batch; most were empty |
| Writes of keys | 2.30 | 2.34 | |
| Renewals | 0.15 | 0.14 | |
| Hedged store requests | 0.05 | 0.04 | |
| Probes of moved keys | 0.01 | 0.02 | Up to 312 a second, in the first 5 s |

**Wrong guesses.** Lost CASes and retried calls ended within 4 and 10 s of the kill. Under 25 prefetched leases a second expired. Lag caused no hedges.
A new server announces no weight before its warm-up, although its log says 1/8.

Completions with `next` waited as new work, and up to 650 a second took over 1 s long after the kill. That, more than the added work, delayed the recovery.

## Changes

| Change | Commit |
|---|---|
| A key that was read ahead stays until its first call: at most 8 s, and 4,096 on a loop | "Keep a preloaded key until its first call" |
| In `objects`, a completion with `next` counts as ending work, because its acquisition waits as new work. While completions start over 200 ms late, new work gets an eighth of its share | "Start late completions before new work" |
| While a queue's polls wait over 100 ms on the coordinator's loop, idle consumers are matched only every 3 s | "Defer consumer transfers while polls wait for admission" |
| Each refusal adds at most 250 ms to the retry delay of a batch of 100 tasks or more | "Limit the retry delay of the first refused batches" |

The model, in the 12 s after the loss, with one seed. Differences of under 2% are noise.

| Changes | Calls of over 1 s | Reads of keys a cycle | Transferred polls | Commands | CPU time, relative |
|---|--:|--:|--:|--:|--:|
| None | 533 | 1.19 | 0.21 | 7.16 | 1 |
| Keys stay | 506 | 1.14 | 0.18 | 6.99 | 0.99 |
| Completions first | 211 | 1.19 | 0.22 | 7.03 | 1.00 |
| Both, and deferred transfers | 103 | 1.16 | 0.13 | 6.75 | 0.99 |

In `packed` the same three changed nothing: 178 and 190 slow calls.

Real servers, one pair each:

| Pair | Steal, % | Build | Recovery from the kill, s | Store requests a cycle | CPU ms a cycle | Wait p50 / p99, s | Cycle p99, s |
|--:|--:|---|--:|--:|--:|---|--:|
| 1 | 3 | None | 16.1 | 3.87 | 1.46 | 0.59 / 4.3 | 5.2 |
| | | The first three | 5.1 | 3.66 | 1.40 | 0.42 / 4.2 | 6.3 |
| 2 | 9 | The first two | 11.1 | 3.68 | 1.42 | 0.62 / 3.9 | 5.4 |
| | | The first three | 5.7 | 3.68 | 1.40 | 0.51 / 4.5 | **16.1** |
| 3 | 12 | None | 44.9 | 4.17 | 1.43 | 1.66 / 7.6 | 21.6 |
| | | All four | 29.6 | 3.85 | 1.33 | 1.16 / 5.8 | 9.9 |

Pair 3 had the ahead-of-time cache, 3,400 offered cycles/s and a later pause, from which neither build recovered within the run. No run had a failed call, a lost lease or a violation.
**These are diagnoses, not alternated runs, and the limit of 3 s is missed.** No change was timed by itself on real servers, except the third in pair 2.

The cycle of 16 s in pair 2 led to the fourth change. Enqueues wait longer behind late completions, and three refused batches had been told to return after 12 s.
Its first version applied to calls of any size. Then one of 20 seeds of `CpuOverloadTest` fenced four holders, probably because 1,000 producers returned sooner. With the limit on large batches only, 120 seeds fenced none.
Why a renewal was late enough for that was not found.

## Tried without a gain

These were switches in the patch, and were not committed. The model had one seed for each.

| Option | Result |
|---|---|
| Almost no acquisitions while completions wait over 100 ms | 1,032 slow calls against 1,090. Few acquisitions start then anyway; polls and probes take the time |
| A quarter of the share for new work at all times | 529 slow calls against 1,090. Together with the row above, real servers never recovered, against 20 s without both |
| The smaller share only for polls | 289 slow calls against 437, where all new work gives 103 |
| The reserve for `next` after 300 ms, or as soon as polls wait for admission | 1,062 cycles/s against 1,068, and 1,025 against 1,039 |
| No `next` while consumers wait at the partition or for admission | 0.45 fewer commands for `next`, 0.16 more calls, and the same CPU time |

## What remains

- Without the cache, the compilers took about half of the survivors' CPU time for 8 s, and with it a quarter to a third. Completions that were late in those seconds stayed late with every priority.
- Forwards stay at two to five times their calm count for 20 s or more after a move, because only one idle worker in four changes to a partition of its own server in each cycle.
- In pair 3, the restarted server of both builds lowered its weight 3 to 4 s into the next fault, to 5/8 and 4/8, although it had only one peer. That moves roots to a server without spare capacity.
- The load balancer swaps slots while two servers are saturated. Each moved partition then probes all its tasks' keys, and each of those keys verifies its claim.
