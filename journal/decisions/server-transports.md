# Three protocols on one port

- Date: 2027-01-08
- Summary: gRPC, HTTP and peer frames share one port.

## Problem

At peak a 4-core server takes about 60,000 calls/s, so each has 67 µs of CPU for everything, and two thirds are forwarded.
The same port must serve gRPC, curl and the other servers, and the core may be called only on its own loops.

## Sharing the port

| Option | Evidence | Result |
|---|---|---|
| Armeria | 34-43 µs for a busy unary call, against 16-19 for grpc-netty, in an early prototype. Ties on batches. | Rejected |
| Our own gRPC on Netty's HTTP/2 | Not built. We would own deadlines, keepalive, GOAWAY, health and reflection. | Rejected |
| grpc-netty, with a protocol negotiator that reads the first 4 bytes | Below | Chosen at first; [reserving memory](server-memory.md) later required the row above |

The price is grpc-netty's `Internal*` API, confined to `ProtocolSelector`, and an unused gRPC handler on each HTTP connection.
With 12,000 HTTP connections, the live heap apart from the core's fixed tables was 89 MB.

curl and browsers offer `h2` in ALPN, and would reach gRPC. The server therefore prefers `http/1.1`; gRPC clients offer only `h2`.

## Peers do not use gRPC

The core must know whether a failed call may have been delivered, at once, with no hidden retry and no long reconnect backoff.
A gRPC channel hides each of these, so only a plain framed protocol was built. No request is written before the handshake ends,
which makes "not sent" exact. After a failure, calls fail at once for 50 ms, and the next one reconnects.

A server has few peer connections (8 with 3 servers of 4 loops), and round-robin accept interleaves them with clients'. One
loop could get most of the forwarded work. The handshake carries the caller's loop index, and the connection moves to that loop.
This follows from the arithmetic; its gain was not measured.

## Measurements

`TransportBenchmark` in the server's tests: event loop CPU in µs for a call with 1 KiB each way, around a fake node, with
authorization and metrics. One round trip is in flight, so every batch pays for a wake-up. Ranges span 6 runs on an AMD EPYC
virtual machine whose 32 cores had a load average near 100. Trust only the ratios.

| Calls in a batch | `Exchange` | Peer, serving side | Unary gRPC | HTTP/JSON |
|---|---|---|---|---|
| 1 | 60-118 | 40-70 | 85-132 | 34-38 |
| 8 | 10-14 | 7.9-11 | | |
| 64 | 2.9-4.0 | 2.2-2.8 | | |

A call costs about 2 µs; the rest is paid for each batch. So the budget holds only while several calls share a socket write.
Peer connections get that from their small number. A client that spreads its calls over thousands of connections does not.

- **Wrong guess: gRPC's bandwidth-estimation pings make a lone call expensive.** A fixed 4 MiB window turns them off. Alternating
  three times, it cost 65-99 µs against 66-95. Not kept. Why a lone HTTP call is cheaper than a lone peer frame is unexplained;
  its client is a blocking socket with no thread hop, so the server's loop may sleep less deeply.
- **A timer wheel was not needed.** Cancelling one of 50,000 Netty timers and scheduling another costs 0.63-0.75 µs.
- Not tried: delaying a flush beyond the loop iteration to grow batches.

## What testing changed

- Each transfer had a bounded buffer, but 500 of them at 20 MiB exceed any heap. They now share a budget. Queueing for a fixed
  number of slots was rejected, because it would charge a 100 KB checkpoint as much as a 50 MB one.
- `JsonFormat` prints an apostrophe as `\u0027`, and reports the plain-text body `hello` as "Last unit does not have enough valid
  bits". Both reached curl users, and are now translated.
- Our own check for unpaired surrogates never ran, because Gson's strict reader refuses them first. It was removed.
