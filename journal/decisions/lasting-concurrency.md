# Further connections only for a lasting concurrency

- Date: 2027-01-10
- Summary: A moment with three open calls made a Java client connect to every server for 20 s. Ignoring such moments removes nine tenths of the handshakes of a fleet with two workers in each process.

## Problem

The fleet on three servers of 2 cores carried 10,200 cycles/s at 0.51 ms of CPU time each during its ramp. Offered 12,000, it fell to 8,000 at 0.73 ms, with 10.6 TCP segments a cycle instead of 6.7 (one run).

A higher rate adds workers and not connections, so clients then have two workers. Their calls and one renewal are three open calls. From that count a client opened a standby connection and routed its calls to their owners,
for 10 s, and closed the connections 10 s later. The slower the servers are, the more often calls overlap, and the more handshakes they get.

## Options

| Option | Verdict |
|---|---|
| Do not count renewals | Not built. A state read or an enqueue overlaps in the same way |
| A higher count | Not built. A client with three long polls should keep its standby connection |
| **A score: each tick of 250 ms adds the calls from the third on, or subtracts 1. It must reach 4** | Chosen. Three calls count after 1 s, and six at once |

## Measurement

A twentieth of the fleet at twice its rate (`peak.json --scale 0.05 --rate-factor 2 --connections 1500 --enqueue-batch 100`, `packed`, no TLS), the old and the new client side by side, once.
The servers' sockets were listed every 5 s, and include those to the store.

| | Sockets after 45 s | New sockets in each 5 s of the last 15 | TCP segments a cycle |
|---|--:|---|--:|
| Before | 2,838, still rising | 252, 229, 153 | 8.5 |
| After | 2,045 | 34, 24, 16 | 8.0 |

Twenty times the first row is more than the 52,500 connections that three servers admit.

## Cost

A client whose third call never lasts 1 s has no standby connection, so its failover needs a handshake, as that of a single worker does.
