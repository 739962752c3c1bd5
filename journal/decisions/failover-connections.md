# The connections of a failover

- Date: 2027-01-10
- Summary: Neither standby connections nor faster handshakes shorten a failover, which waits for the takeover and for CPU time. A shorter failure timeout removes a delay, but no measured recovery time.

## Problem

[The fleet's failover](fleet-failover.md) misses its 3 s. A call is unhealthy after 1 s, so all but 0.33% of the calls that start 2 s or more after the fault must end within a second.
The first question was how much of that time would remain if no client had to connect, and where a slow call spends its time.

## Method

Two builds ran at the same time on a virtual machine of 32 cores, each with half of the fleet: 15,000 TLS connections, and three servers of 2 cores without an ahead-of-time cache. Faults lasted 6 to 8 s.
A patch logged each handshake, each suspicion and each slow call's attempts. So these are diagnoses, and not runs of `peak-failover.json`. At this size compilation takes twice its usual share: 35 to 50% of the survivors' CPU time in a fault's first seconds.
No run had a violation, a failed call or a lost lease.

## The critical path

`packed` at 70% of the rate, 0.2% steal time, one run. The times are from the fault's start, within about 0.3 s.

| | Kill | Pause | Isolation |
|---|---|---|---|
| A client finds out | At once | 0.47 s after its next call; an idle consumer after up to 4.5 s | At 1.2 to 1.6 s, or at its next call |
| The survivors take over | At once | At 0.8 s | **One at 0.8 s, the other at 1.6 s** |
| The blocked calls end | At 1.1 s | At 1.6 to 1.8 s | At 2.0 to 2.4 s |
| Median handshake, ms | 16 to 73 | 18 to 100 | 17 to 112 |
| Recovery, s | 1.0 | 2.3 | 2.7 |
| Recovery with a standby connection for every client, s | 1.3 | 1.9 | 2.8 |

Here the slow calls wait for the takeover, and not for their connections. In `objects` at 65% the survivors were saturated, and a handshake took 250 ms at the median.
A call that left a paused server was then repeated only after 720 to 1,000 ms, and was slow until the last long job had found out.

## What a connection costs

One server with one loop, and 28,000 resumed connections with one call each, on a busy machine. The server used about 0.6 ms for each, and the client's loop 0.9 ms.

| Part | Server | Client |
|---|--:|--:|
| Key exchange, X25519 with ML-KEM, which a resumed handshake repeats | 29% | 29% |
| The rest of the TLS library's handshake | 8% | 5% |
| `send`, `recv`, `accept` and `close` | 13% | |
| HTTP/2's objects; the gRPC channel and its socket | 4% | 21% |

Resumption works: neither side's profile had a signature worth mention. Nothing but the key exchange is large, and that stays.
The survivors accepted one connection for each client of the lost server (5,073 to 5,155 for 5,000), so handshakes are not repeated.

## Changes

| Change | Its own gain |
|---|---|
| A stall of over 5 s doubles its server's failure timeout for 5 s, and not for 60 s. The workload isolates a server 20 s after a pause, so one survivor always took over late | In two faults on real servers, the survivor that had been paused took over 0.08 and 0.02 s after the other, in place of 0.71 and 0.74 s. `MembershipTest` fails without it |
| A call on a connection that has been silent for 2 s pings at once, in its own packet. These are all the calls that find a paused server 2 s or more after it froze | See below; reverted |
| No certificate compression, which Netty repeated for every client | 3.2% of a full handshake's samples, now none |
| No look-up of a client certificate that the server did not request, which threw an exception | 0.6% of a full handshake's samples and 0.8% of a resumed one's, now none |

The early ping, in `objects` at 65% of the rate with 4% steal time. One run, with two pauses:

| | Without | With |
|---|---|---|
| Slow calls that started 2 to 5.5 s after the pause | 386, 430 | 193, 172 |
| Of those, the ones after 2.5 s | 220, 258 | 62, 42 |
| Suspicions, nearly all of the paused server | 2,261, 2,166 | 2,221, 2,644 |
| Recovery, s | 9.1, 6.0 | 7.0, 6.5 |
| The loops' ms a cycle before the faults; TCP segments a cycle | 0.755; 13.65 | 0.768; 13.77 |

**The recovery did not improve in that run,** because the saturated survivors kept exceeding the limit of about one slow call in 100 ms. The ping costs the server one more write for about a third of the cycles.
It is only in the Java library. HTTP/1.1 has no ping, and Python still leaves a frozen server after 1 s at the earliest.
**So "Ping at once with a call that follows a long silence" is reverted:** it spends CPU time, which is what the survivors lack, and only one library's workers would gain.

All four changes against 542c5144, in `packed` at 70% of the rate with 0.2% steal time, in one run:

| | Before | After |
|---|---|---|
| Recovery from a pause, an isolation and another pause, s | 2.9, 3.1, 2.4 | 3.4, 3.1, 2.5 |
| Wait p99 of the 72 s, s | 2.48 | 2.21 |
| Server ms a cycle | 0.836 | 0.857 |

**So no gain in recovery is shown.** At this size two slow calls in 100 ms prolong it: only three started later than 2 s after the pause of 3.4 s. The early ping may cost up to 2% of the CPU time; two identical builds can differ by more.

**A wrong first version** of the timeout judged a stall by the control loop's delay alone. A long pause is reported again in the next tick, as the lag of the loops, and that report would have counted as a short stall.

## Tried and reverted

**"Try a standby connection for every client".** It gained nothing in the first table, and a kill opened twice as many connections, since the standbys are replaced. It was not run with saturated survivors.
At 20,000 descriptors only 40 to 55% of the clients could have one.

**"Try starting handshakes sooner on a saturated loop".** A new connection waits for its server's loop five times before its first call is read. This change allowed 128 handshakes an iteration in place of 32, and read the ClientHello without a poll.
`objects` at 65% of the rate, 1.4% steal time, one run with two pauses:

| Mean ms, from 1 to 4 s after the pause | Without | With |
|---|---|---|
| From the accept to the connection's loop | 16, 6 | 24, 7 |
| In the queue of handshakes | 154, 3 | 0, 0 |
| Until the ClientHello is read | 71, 42 | 7, 1 |
| Until the HTTP/2 preface | 71, 32 | 86, 46 |
| Until the first ping | 84, 38 | 71, 32 |
| The whole, at the client | 474, 156 | 237, 115 |
| Slow calls that started after 2 s | 429, 19 | 560, 8 |
| Recovery, s | 13.8, 5.1 | 13.9, 3.4 |

The handshakes were up to twice as fast, but in the first pause the calls then waited longer instead. That does not pay for a call into Netty's internals. It may be worth 40 ms of a moved call's second once the survivors have CPU time to spare.

## What stands in the way

- **The takeover.** Blocked calls end about 1 s after the survivors have replaced a server, which leaves 0.2 s of the 2 s in a pause or an isolation.
- **Compilation.** In a server's first failover its compilers worked for 0.8 to 1.4 s a second, and in the second one for 0.2 to 0.9 s. The four runs in `objects` recovered from the first pause in 7 to 14 s, and from the second in 3.4 to 6.5 s. The ahead-of-time cache was not used.
- **Tasks that are delivered to a poll on a silent server** wait for up to 4.5 s, which counts toward the wait's p99. Their number was not measured.

## Not built

| Option | Why not |
|---|---|
| Fewer pings in an overload, where they take 5% of a survivor | A longer delay saves about a fifth of them (estimated), and slows the detection of a pause |
| No search for OpenCensus in each new gRPC channel | 5% of a client's connection, but only through an internal API of gRPC |
| Handshakes on a thread of their own | A survivor needs about a core for them, which one thread among the busy loops would not get |
