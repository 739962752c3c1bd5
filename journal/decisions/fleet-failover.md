# The fleet's failover

- Date: 2027-01-10
- Summary: With 30,000 TLS connections a failover waited for duplicate full handshakes, late detection and idle consumers' reconnections; it now takes about its limit of 3 s in `packed`, and over 10 s in `objects`.

## Problem

`peak-failover.json` with 30,000 TLS connections on three servers of 4 cores took 9 to 17 s to recover, against a limit of 3 s. With 3,000 plain connections a kill took 1.3 s.
Recovery ends once under a third of a percent of the calls take over 1 s: about 60 calls a second.

## Where the seconds went

`packed`, at 9792d478. The quiet runs had 32 cores, and the three faults within 82 s. Each thread's CPU time came from `/proc`. Profiles, and counters of why clients connected, came from a busy machine.

| Second after a kill | What happened, in one quiet run | Cycles/s | New connections | Survivors' cores: loops, compiler |
|--:|---|--:|--:|---|
| Before | Three servers | 7,800 | 90 | 4.2, 0.3 |
| 0 | Every idle consumer and open call reconnects. Roots load, for about 0.1 CPU s on each survivor. Compiled code meets new branches | 2,600 | 7,050 | 5.0, 1.8 |
| 1 | Handshakes queue, 16 for each iteration of a saturated loop. Workers arrive as their jobs end | 3,400 | 2,040 | 5.4, 2.1 |
| 2 to 3 | A handshake is overdue after 1.5 s, so its client connects to the other survivor too | 5,100 | 6,600 | 5.7, 1.5 |
| 4 to 9 | Both survivors are at their limit of 17,500, where they close and refuse connections. They drain the backlog with the little time that is left | 8,500 | 3,600 | 6.4, 0.7 |
| 11.2 | Recovered | | | |

| Cause | Size |
|---|---|
| Duplicate connections | 19,000 handshakes for 10,000 clients. At 0.4 of the fleet, 40% of a lost server's clients connected to both survivors |
| Full handshakes | 1 ms each, on servers with 1 to 2 of their 8 cores to spare |
| Recompilation | 11 CPU s in the first 10 s, and about 7 s in a later fault. The generators' compilers took up to 9.5 cores |
| A pause is noticed late, and by each client for itself | A worker finds out at its next call, up to 5 s later, and that call then waits 1.5 s. **So recovery took over 6 s at any speed** |
| An isolation | The server refuses calls after about 1 s. From then on it is a kill |
| Reconnections to the lost server | 2,500 a second. They overflowed a paused server's backlog, and all arrived within 4 s of its return |
| Two connections after a return | For up to 24 s, so the next fault met servers near their limit |
| The generator's `connect` | From one source address, Linux's search for a port took 23% of a generator's time |

**Wrong guesses.** Root loads cost almost nothing, and no survivor's accept backlog overflowed.

## Changes

| Change | Its own gain |
|---|---|
| The bench's gRPC sockets get source addresses, as its HTTP sockets had | The generators' loops fell from 8 to 6 cores in a pause. No gain in recovery: a kill took 11.1 s, 14.0 s and, with 6% steal time, for ever; afterwards 10.3, 11.2 and 11.8 s |
| [Shared TLS sessions](tls-resumption.md) | A handshake costs 0.3 ms in place of 1 ms |
| A failover's handshake is overdue after 3 s | At 0.4 of the fleet, the 1,533 duplicates of a kill fell to under 100. They returned in two runs whose handshakes took over 3 s or were reset |
| A call that is unanswered for 300 ms causes a ping. After 250 ms more, the client tries another server, and moves the call once that one answers (`SilenceMonitor`) | At 0.4 of the fleet and half the rate, one run each: a pause took 4.2 s against 6.1 s. The slow calls end when the servers have CPU time, not when the last worker has found out |
| An idle dequeue reconnects after up to twice the time that it had waited, at most 2 s | Not measured by itself |
| Background reconnections wait 5 to 10 s, and calls then return at once and close their substitute | None in a fault's first 5 s. Not measured otherwise |
| 32 handshakes for each iteration, the first without a wait | None shown. 16 limited a loop to 250 a second. With 64, 7% of the survivors' clients suspected them, and recovery was no faster |

A suspicion is cheap when it is wrong. The old connection stays open, the new one is cancelled if the old answers first, and both delays grow with recent latencies.
The first version also suspected a server for waits alone, and when the client's own loop was late, which answers a lack of CPU time with more connections. A test of 3,000 waiters failed with it on a starved machine; that this was the cause is inferred.

## Result

All changes but the bench's, against the same commit (8d0cdac1) with them reverted. `packed`, the whole fleet on a quiet machine of 32 cores, alternated. The workload was `peak-failover.json`
shortened to 82 s, with a fifth of its preload and faults of 11 to 12 s at seconds 3, 42 and 70. So these are not runs of that file, and `objects` was not run.

| | Without | With | Limit |
|---|---|---|--:|
| Kill, s | 16.5*, 8.4, 12.1 | 5.7, 3.8, 4.2 | 3 |
| Pause, s | 22.1*, 8.6, 14.9 | 5.0, 5.4, 5.5 | 3 |
| Isolation, s | over 10*, 6.8, over 10 | 4.4, 5.6, 4.1 | 3 |
| Unhealthy after a kill's or a pause's end, worst, s | 10.1*, 0.8, 1.8 | 0.9, 0.1, 0.7 | 1.5 |
| Wait p99, s | 7.6*, 3.1, 4.5 | 2.6, 2.5, 2.6 | 1.5 |
| Lost leases | 51*, 0, 1 | 0, 0, 0 | 0 |
| Most connections of a survivor, in the fault that was sampled | 18,400 to 18,900 | 15,700 to 16,100 | |

\* With 2.6% steal time. No run had a failed call, an interrupted job or a violation.

**The limit of 3 s is missed.** A cycle still cost about 0.75 ms outside the faults, so the load alone takes 6 of the survivors' 8 cores. With the compiler and the collector they used 7 to 8 for the first 3 s.
In those seconds an acknowledgement took up to 0.6 s longer at the client than in the server, which includes its handshake and any lag of the generators.
Lack of CPU time is therefore the likely remainder, but that is only partly shown. At 0.4 of the fleet and half the rate, on a busy machine with 2 cores a server, a kill took 1.7 s, but a pause still 4.2 s and an isolation 5.3 s.
That run preceded the fix of the two connections after a return.

## Not built

| Option | Why not |
|---|---|
| A standby connection for every client | 60,000 connections exceed three servers' 52,500 at an open file limit of 20,000. They would not shorten the detection of a pause either |
| Pings on idle connections, so that workers move before their next call | About 8,000 more round trips a second at all times, for a recovery of 2.7 s (calculated) |
| Handshakes on other threads | The survivors lack cores, not threads, and a resumed handshake has no signature to hand over |
| A notice from an isolated server to its idle clients | It refuses their next call at once, and they would all connect in the same second |
| Faster detection in Python | HTTP/1.1 has no ping. A frozen server still costs its calls up to 3 s |

## A second pass

A patch logged each slow call's time before and in its last attempt, and each handshake's duration. The runs had the whole fleet in `packed` on a quiet machine of 32 cores, a tenth of the preload, and faults of 7 to 9 s.
They were stopped at the window's end, so **no history was checked,** and each recovery is an approximation of the bench's rule: over 4 slow calls in 100 ms. Each figure is one run. None had a failed call or a lost lease.

| Fault | Where its time went |
|---|---|
| Pause | A moved call spent 300 ms before its ping, 250 ms on the ping, 170 ms on a handshake and 210 ms in its retry. So many ended just after the second that counts as slow, until the last long job had found out |
| Isolation | The peers took over after 0.8 s, but the server refused nothing before 1.3 s. Then 3,000 accumulated calls and 4,000 idle workers reconnected at once, and the survivors were saturated for 2 s |
| Kill | The same storm, and the generators: a connection costs a client about 1 ms, their ten loops lagged by 300 ms, and their compilers took 8 to 10 cores for 3 s |

| Cumulative changes | Kill, s | Pause, s | Isolation, s |
|---|--:|--:|--:|
| Before, by the bench's own rule | 3.6 | 7.1 | 4.2 |
| A ping after 250 ms, with a timeout of 150 ms, and no jitter before a moved call | 3.3 | 2.3 | 4.1 |
| Four loops in each generator. This corrects the bench, and is no gain of the product | 2.9 | 2.9 | 4.4 |
| An isolated server stops with the loss of its peers; requests of 256 KiB move; other changes to the servers | 3.6 | Not run | 3.9 |
| An idle dequeue waits a third to all of eight times its wait so far, at most 3 s | 3.2 | Not run | 2.8 |

The kills of the third and fourth rows differ by 0.7 s without a known cause, so that is the noise. The last two rows ran on one machine, and only they compare directly.
With the last change the survivors had 6,500 new connections in a kill's first 2 s, in place of 8,300. It costs a lone consumer 1 to 3 s in a failover, in place of 0 to 2 s in Java and none in Python.

**The ping timeout is now 200 ms, which was not measured.** Servers of 2 cores pause for up to 140 ms in a collection, and at 150 ms a kill in `objects` caused 2,000 suspicions of the survivors.
Python has no ping, and still leaves a frozen server after 1 s at the earliest.

**The limits are still at the edge in `packed`.** The last row's two faults had 9,550 waits of over 1.5 s, where all three may have 12,000. Many are tasks that were delivered to a poll on the lost server.
The survivors use 7 to 8 of their 8 cores for 2.5 s, or about 0.4 ms for each connection beyond the cycles. Lowering the priority of the generators' compilers was not tried.
**In `objects` a kill took 10.7 s,** with two servers at 7 to 8 cores throughout.

The post-quantum key exchange is 0.3 ms of a client's 1 ms. It stays in resumed handshakes too, because the ticket key derives from the certificate's key, which that attacker could compute.
