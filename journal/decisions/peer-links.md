# Peer links

- Date: 2027-01-08
- Summary: One connection to each peer, with frames that leave on a tick, on as few threads as suffice.

On 30 servers, about 50 TCP segments a cycle saturated the network while the servers were half idle. Each loop had its own connection to each peer and flushed it
in every iteration, so a frame rarely had company.

| Option | Result |
|---|---|
| One connection to each peer, on one of the loops | Not built. A flooded root would delay every call and heartbeat on that loop's connections |
| Loops encode into a shared buffer under a lock | Not built. The receiver would need a routing header, and one more copy of each frame |
| **A control loop that owns every connection** | Chosen. Loops hand it immutable messages without waking it, and it passes each forward straight to its root's loop |

The tick is a twentieth of the store's write latency, so a fast store keeps its latency. The first frame after an idle tick leaves at once.

One caller with 4 loops sent 20,000 calls/s of 300 bytes to 11 echo servers on loopback, with a 3 ms tick. Both versions ran at the same time on a
busy machine; each figure is three periods of 5 s, and covers both ends:

| | Segments a call | CPU a call, µs |
|---|---|---|
| A connection for each loop | 1.67, 1.67, 1.67 | 100, 99, 94 |
| The control loop | 0.51, 0.52, 0.53 | 76, 72, 69 |

The echo servers were nearly idle, so the CPU time is probably mostly wake-ups. A comparison of whole servers, three at 1,600 cycles/s, failed: the machine
was overloaded sixfold, and both versions fell seconds behind (6.0 segments and 1.4 ms a cycle before, 6.5 and 1.9 ms after).

A pair still has a connection in each direction.

A new test found that pausing a connection's reads had never worked: Netty's decoder requests more input whenever a read produced no message.

## Many peers or many cores

The control loop took 10% of a server with 2 peers, and 9% with 11. With 99 peers nearly every frame is a packet of its own: 18,000 sends and as many reads a second, at about 20 µs each, would be 0.7 cores on one thread (calculated).
A server of 32 cores would fill it with two peers.

| Option | Result |
|---|---|
| Connections on the loops with roots | Not built. Parsing and encoding are 3% of a server wherever they run, and [moving them](../measurements/transport-cpu.md) cost more than it saved. A blocked loop would also stop other loops' calls |
| A connection for each pair of loops, so that no call changes threads | Not built: 16 times the connections, each with fewer frames a packet |
| One connection for both directions | Not built. It would halve the packets, about 1% of a server with 2 peers (calculated), but needs a new protocol |
| **Further threads without roots, filled one by one** | Chosen (309fb40d). A thread takes 64 connections divided by the server's loops, so nine servers of 4 cores still use only the control loop. Heartbeats pass from their connection's thread to it |

This removes a limit, and saves no CPU time. Tests cover it; its effect on a large cluster was not measured by itself.
[The loops' tick](phased-loops.md) lowered the control loop from 62 to 45 µs a cycle in `packed` at 12 ms, and from 86 to 64 in `objects` at 10 ms.

## Heartbeats

Each heartbeat listed the owners. It now has their digest, and gained the health figures. Bytes a second in the whole cluster, on the virtual clock, with 5-byte addresses:

| Servers | 3 | 12 | 30 |
|---|--:|--:|--:|
| List | 3,570 | 152,240 | 2,109,460 |
| Digest | 4,286 | 94,738 | 626,136 |
