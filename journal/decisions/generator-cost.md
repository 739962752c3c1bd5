# A cheaper generator that detects its own saturation

- Date: 2027-01-10
- Summary: Logical clients became callbacks on polling event loops and the history is checked after the run, which made a generator 1.7 to 2.4 times as cheap; it exits with 3 when its own delays affect a result.
- Supersedes: load-generator.md

It replaces only that entry's sections on virtual threads and on checking during the run.

## Problem

A saturated generator looked like a slow server. In one run a backlog of 851,000 built up while the servers idled, and the run exited with 0: the only guard was a schedule lag of 1 s.
The checker's heap paused generators for up to 42% of the time, and they took as much CPU time as the servers.

## Profile

async-profiler for 15 s, at a quarter of `peak.json` in `packed`, on a machine with a load average of 60 to 120. Shares of 2999cb35's generator:

| Part | gRPC | gRPC fleet | HTTP fleet | Change |
|---|--:|--:|--:|---|
| Carriers and timers of virtual threads, with the clients' own work | 32% | 28% | 24% | Callbacks on the connection's loop |
| Waiting in `select`, and waking it | 10% | over 4% | over 3% | A loop polls at most once a millisecond |
| The checker | 8% | 7% | 6% | A file, which is checked after the audit |
| The library's search for unpaired surrogates | 4.5% | 3.6% | 2.9% | It reads only text fields |
| `JsonFormat` | | | 15% | A streaming printer and parser |
| Socket writes, in the kernel | 8% | 6% | 5% | None: a call is a packet |

Task events between generators also became binary, where they were JSON. **The changes were made together, and their separate gains were not measured,** except for one step:
all but the surrogate search took the gRPC run from 0.75 to 0.51 ms a cycle. That search, polls every 2 ms, no object recycler and no buffer accessibility checks together gave 0.48, which is within the noise. Only the first was kept.

Not built:

- **Virtual threads with the event loop as their scheduler.** It needs a private constructor of the JDK, and a loop can deadlock on a monitor that one of its own threads holds.
- **An HTTP/2 transport in place of grpc-java.** The profile bounds its gain at about 15%, but the bench would no longer run the transport that users have.
- **The checker in another process during the run.** It would still take the machine's cores and memory bandwidth.

I had estimated in [load-generator.md](load-generator.md) that callbacks save at most 13%. That counted the scheduler alone, without the loops' wake-ups and the cache misses of each hand-off.

## Result

An otherwise idle virtual machine with 32 AMD EPYC cores. Both generators drove the servers of 2999cb35, in `packed`, with `--ramp 10 --warmup 35 --duration 20`, one after the other. **Each cell is one run.**

| Load | Generator ms a cycle: 2999cb35 | 77187dbd | Ratio | Server ms a cycle: before, after | Cycle latency p50, ms | Check, s |
|---|--:|--:|--:|---|---|--:|
| `peak.json` | 0.684 | 0.338 | 2.02 | 0.79, 0.71 | 228, 223 | 4.7 |
| The fleet, five generators | 1.045 | 0.601 | **1.74** | 0.96, 0.88 | 461, 436 | 4.0 |
| The fleet over HTTP | 1.180 | 0.641 | **1.84** | 1.06, 0.98 | 457, 452 | 5.3 |
| `peak-small.json --scale 3`, 5 cores a server | 0.573 | 0.241 | 2.37 | 0.57, 0.44 | 974, 243 | 8.4 |

The fleet misses the aim of 2. It runs TLS, 120,000 client ticks a second, and five compilers. At three times its rate it would need at most 15 cores, which was not run. The figures leave out the check, which was inside the old ones.

In the last row the old generator was the bottleneck: it took 14.4 cores, gave a wait p99 of 3.4 s, and exited with 0. The new one carried 24,000 cycles/s on 5.8 cores with a wait p99 of 267 ms.

**The same servers now measure 7 to 11% cheaper at the peak.** On loopback a sender pays for waking the receiver, and a polling generator needs fewer wake-ups; the machine is also less busy.
Users gain nothing from that, so compare servers only under one bench.

## The same check

The recorder and the checker are unchanged. Each generator appends its events to a file twice a second, with its watermark, and afterwards the generators exchange and check those rounds as they did during the run.
Old and new runs checked the same number of events within 0.02%. `SharedHistoryTest` plants a reused token, overlapping leases several rounds apart, and a lost message.
The costs: a violation shows only at the end, a run that fails earlier is not checked, and the file takes about 1 KB a cycle (estimated).

Real servers with the planted bug `complete-ignores-token`, under `smoke.json` with two generators, gave 44 violations with the old bench and 45 with the new one in `objects`, of the same four kinds, and 44 and 43 in `packed`.
Under `smoke-crash.json` neither bench found that bug in `packed`, nor `relay-before-commit` in `objects`. In `packed` the new one also missed that and `reply-without-cas` there, without a control.

## Detection

| Signal | Use |
|---|---|
| Clients' latency less the servers' own | Reported only. It also grows when a slow server leaves its sockets unread: 75 to 380 ms on an overloaded server, with a healthy generator |
| The lateness of a timer on each loop | Judged. Every reply and every step waits in the same queue |
| The lateness of a sleeping thread | Judged, as the paused fraction. It also sees collections and SIGSTOP |

The four runs above had a delay p90 of 1.1 to 1.6 ms against the limit of 25, a p99 of 2 to 30 ms against 250, and a paused fraction of at most 0.02 against 0.1. The limits are a judgement: a tenth of a cycle's latency, and a quarter of the wait limit.
A search with overloads on one saturated server, with waits of over 30 s, exited with 0. `BenchGeneratorTest` stops a generator for 200 ms in every 400, and it exits with 3.
