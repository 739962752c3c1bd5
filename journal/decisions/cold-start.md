# The cold start

- Date: 2027-01-08
- Summary: What compilation costs a server that starts under load, and the options for reducing it.

## Problem

Three servers of 2 cores that start under 4,000 cycles/s in `objects`, under half of what they carry warm, fell 15 s behind. Samples of the threads showed the compilers
taking 0.5 to 0.8 cores for 35 s, about 23 s of CPU time, while the loops ran unoptimized code on the rest. Collections took under 0.1 cores.

## Options

Separate machines, small payloads, the first 35 s, one run each:

| Server | Wait p99 in `objects`, s | In `packed` |
|---|--:|--:|
| As before | About 16 | 3.5 |
| `Tier3DelayOn=1`, which delays profiling while C2 is busy | 15.7 | |
| An ahead-of-time cache, recorded under this very load | 4.3 | |
| The cache of `wayline record-cache` (chosen) | 7.1 | 3.0 |

JDK 25's cache holds classes and method profiles, but no compiled code, so the compilers still run. They start sooner, and less code runs with profiling.

Then two servers of 2 cores at 2,400 cycles/s in `objects` were both killed. The figures are the cycles/s of the following 26 s, on machines of different speeds:

| Server | Fast machine | Medium | Slow |
|---|--:|--:|--:|
| No cache | 1,414 | 827 | not run |
| The chosen cache | 2,398 | 1,206 | 814 |
| Recorded for longer, at four times the load | 1,934 | 1,369 | 770 |
| With `PerMethodTrapLimit=0` | 2,038 | 1,864 | 532 |
| With `AOTCompileEagerly` | 1,995 | 1,117 | not run |
| With `Tier3DelayOn=1` and `MaxInlineLevel=6` | 2,308 | not run | not run |

No flag gained consistently, so none was added.

### A second search, with simultaneous controls

In a server's first 22 s, with the cache, C2 takes 25% of its CPU time, C1 8%, C1's code 10% and the interpreter 5%. Three single servers started at the same moment on one 8-core machine, each under 1,200 cycles/s,
and one of them had the default flags. The figures are the cycles of the first 30 s against that control's, on the two machines that were saturated. On a third, faster one, every variant kept up.

| Flags | Each run, % | Warm CPU a cycle on the fast machine, % |
|---|---|---|
| C1 only | −12, −7 | +45 |
| No uncommon traps | −24, +15 | +4 |
| `AOTCompileEagerly` | −23, +11 | −1 |
| No branch profiles | −4, −14 | +4 |
| C2's thresholds about 8 times as high | −46, −42 | +33 |
| A fifth of them | −1, +8 | −3 |
| That, with `Tier3DelayOn=1` | +29, +22, +12, +10, −10, +1 | +1, 0, −4 |
| That, with less inlining in both compilers | +18, +12, −12, +1 | +1, +9 |
| A cache from a minute of this very load | +31, +12 | −1 |

The best gains are worth about one second of the offered load, and the variant that started first often had an advantage of that size. No flag was added.
The surprise was C1: its code is only 45% slower, which fits [a server that waits for memory](../measurements/memory-latency.md). A real gain needs a cache of compiled code, which JDK 25 lacks.

## When to record

| Time | Verdict |
|---|---|
| In the build | The cache belongs to one JDK, which an archive does not know |
| At a server's first start | It takes 70 to 100 s, and a container would repeat it at every start |
| Beside a running server | It takes gigabytes of the server's memory limit |
| At a server's exit | A crash, which needs it most, records nothing |
| At installation (chosen) | The Dockerfile does it. An archive's user must run one command, and otherwise starts as before |

The training run is the bench on a private cluster, so it cannot drift from the real code paths. It uses `objects`, gRPC and TLS.

## What remains

On one machine, with three servers of 4 cores at the peak in `objects`, one total crash cost 5 lapsed leases, no job and no call. But the servers took 22 s to pass the offered rate,
and the wait p99 was still 2 s after 37 s. They were ready after 5 s, served after 9 s, and used all 12 cores from then on, at 1 to 3 ms a cycle against about 0.6 when warm. The
30,000 workers can finish at most 12,700 cycles/s, so even a server that was warm at once would need 15 s to make up those 9 s.

## A total crash, second by second

One crash at the peak in `objects`, on one machine, with the cache and no preload. afeb95f recovered after 20.1 s, and never cleared the backlog.

| Step | Cost | Change |
|---|---|---|
| The servers are down | 1.2 to 1.7 s | |
| Pre-touching the heaps | 1.3 to 2.9 s | None; see below |
| The start's sequence of store requests | 1.5 to 2.4 s | |
| Each server owns every root until it has admitted its peers | About 2.5 s | Servers that start together wait for each other |
| Probes and renewals | 25,000 reads and 33,000 writes before the first completion | |
| 80,000 pending enqueues compete with completions | | The [admission queue](admission-queue.md) |
| Clients have spent their retry budgets | Up to 10 s | [A successful retry refills them](client-retries.md) |
| Compilation | 70 s of CPU time; C2 takes 3.3 cores for 15 s | |

With those changes, one run recovered after 13.2 s, and cleared the backlog after 35 s. A later one (a8c2dd9, before its rebase), with 10% steal time, took 22.7 s. All twelve cores are busy throughout.

**Touching the heap in the background failed** (9a00f35e, reverted). Parallel `madvise` calls hold the address space's lock, so the start took as long as before. One thread needed 8 to 12 s.
Touching it after readiness gave a recovery of 22.6 s and 4,642 failed calls, in a run that also had 8% steal time and two other regressions.

### Compiler flags again

One server of 4 cores at a third of the peak, on a machine whose speed drifts. Only the restarted server had the flags. Runs in one column are close in time.

| Flags | Recovery, s | | |
|---|--:|--:|--:|
| None | 13.6 | 11.6 | 19.2, 13.8 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 10.7 | 8.7 | 15.2 |
| `FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=6` | 10.1 | 13.1 | |
| Six compiler threads | 11.2 | | |

The trap limits stop C2 from speculating that a branch is never taken, so less is compiled twice. Over four pairs they gave 47% more cycles in the first 17 s.
They also cost about 7% more CPU time afterwards, relative to the generator's and the store's, so they are not a default.

Whole workloads decided it (6360fcd, `objects`, one run each, steal time below 0.4%). The flags were the trap limits, a fifth of C2's thresholds, and `Tier3DelayOn=1`.

| | Default | With the flags |
|---|---|---|
| `total-crash.json`: cycles/s; final backlog | 7,193; 119,625 | 7,618; 71,353 |
| Its CPU time before the first crash, cores | 8.2 | 8.7 |
| The fleet over HTTP: wait p99, ms | 898 | 1,839 |

The flags did not clear the backlog, and took the fleet out of its limits. Three crashes 35 s apart allow each to cost 13 s of work, since the workers finish at most 12,700 cycles/s. The restart takes 5.5 s of that, and the compilers
cost about 10 more. `rolling-restart.json` fails in `objects` (7,004 cycles/s), probably for the same reason: the peak takes two thirds of three warm servers, so two and a cold one have no reserve.

## 30,000 TLS connections

On separate machines, the generators spent all their cores on handshakes for 18 s, and then they and the servers ran out of their 20,000 descriptors. A client whose handshake was overdue connected to every other endpoint too, which can triple
the connections; clients now space those attempts. A saturated server also had about 4,700 descriptors besides its clients', more than the eighth of 20,000 that `ConnectionLimit` reserves.
