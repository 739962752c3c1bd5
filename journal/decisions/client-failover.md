# How the Java client detects a failed server

- Date: 2027-01-08
- Summary: How the Java client tells a failed server from an idle one, without causing connection storms.

## Problem

Calls must succeed again within 2 s of a kill and 3 s of a freeze. A long poll is silent for up to 60 s when all is well, so a
call's own timeout cannot tell a frozen server from an idle one.

## Options

| Option | Result |
|---|---|
| gRPC keepalive | Not built: grpc-java raises the interval to at least 10 s |
| Short polls | Not built: each waiter would cost a request a second, instead of each connection |
| A call such as `get_cluster_status` as the ping | Not built: it runs through the core, and its reply lists queues |
| An empty batch on the Exchange stream | Chosen |

A connection with open calls is pinged after two silent ticks of 250 ms, and closed after six (three and seven in the measurements below). Ticks are counted, not
time, so a client that was itself suspended does not blame the server. The same ping is the handshake. No call is sent before
its answer, so a server that is down gives a refusal, never an unknown outcome.

Measured once each, with 1,000 clients and 10,000 long polls on one of three stub servers in separate processes, on a shared
32-core machine. The time runs until the retry has been answered by another server.

| Fault | p50 | p99 |
|---|---|---|
| SIGKILL | 832 ms | 868 ms |
| SIGSTOP | 1,596 ms | 2,038 ms |

The figures include opening 1,000 connections from four threads.

## A wrong first version

On a slow link a ping waits behind a large frame, so a fixed timeout would close the connection on every attempt. The first
version doubled an endpoint's timeout after each expiry, for a minute. Reading it again showed the flaw: background
reconnections to a frozen server also expire, so a second freeze of that server could have taken 32 s to detect. Now the
doubling belongs to the call that suffered the timeout, and a streamed transfer's progress counts as a sign of life.

## Pings behind a backlog

The overload scenario found a second flaw. The client offered about 70 MB/s, faster than two busy servers read, and the slow
store delayed every response. The ping joined the end of gRPC's send buffer, so the client closed two healthy connections and
1,120 calls became unknown. Batches now wait in the connection's own queue until the stream is ready, and pings skip that
queue. Counting the stream's readiness as a sign of life was rejected: a frozen server's socket accepts data until the
flow-control window is full, so a trickle of medium requests would hide the freeze.

## Connection storms

With 6,000 clients connecting at once on an oversubscribed machine, some had no connection after 30 s. The first guess was the
1.75 s handshake timeout, which discarded half-finished handshakes. An overdue handshake now continues for 15 s while calls try
other endpoints, but that alone did not fix it. Thread dumps then showed the event loops waking gRPC's name resolver threads,
so IP addresses now skip the resolver.

## Isolated servers

An isolated server answers pings and fails calls. But a healthy server also fails calls when a key's owner dies, and moving on
the first failure would make every client open a second connection at the worst moment. So a call changes its endpoint after
two failures, and an endpoint is ejected for 1 to 2 s after three consecutive ones.

## Cost of a call

30,000 logical workers, four event loops, the same stub servers; three windows of 2 s after 8 s of warm-up.

| Connections | JDK | Calls/s | Client CPU for each call |
|---|---|---|---|
| 3,000 | 25 | 141,000 to 142,000 (loops saturated) | 27.9 to 28.6 us |
| 12 | 17 | 166,000 (all that was offered) | 17.2 to 17.7 us |

In a profile of the first row, start-up included, the client's own methods with their callees took about 13% of the samples,
the kernel 26% and the JIT compiler 28%. At 50 calls/s on a connection, almost every call needs its own write and read, so more
load needs more loops. The NIO transport was kept, because it needs no native library on the user's JVM; epoll was not measured.

## Standby connections

At the full peak, no repeated call finished in the first 1.7 to 2 s after a kill. The lost server's 1,000 clients all made handshakes with two
saturated servers, and each call that passed the failed endpoint started another connection to it. The listen queue did not overflow.

| Option | Result |
|---|---|
| No speculative compilation on the servers (`PerMethodTrapLimit=0`), since the compiler was busy after each fault | Kill 2.2 s against 2.3 s in a comparable run; dropped |
| A standby connection for every client | Not built: 30,000 single workers would hold 60,000 connections |
| A standby for clients with three or more open calls, and reconnection only every 2 to 6 s | Chosen; step 12 of [server speed](../measurements/server-speed.md) |

The client does not ping its standby. The server's keepalive, every 30 s, keeps it open through a NAT.
