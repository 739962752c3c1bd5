# The CPU time of a cycle

## Problem

A cycle took 0.50 ms (`packed`) and 0.64 ms (`objects`) at the highest rate, as 6.6 commands of two hops each. The goals were 0.20 and 0.50 ms.

## Changes

Few of these were measured alone on a quiet machine, so the table gives the count that each one changed where there is no time.

| Change | Its own effect |
|---|---|
| A task lives in its key's shard, and `next` | 6.6 → 4.7 to 5.7 commands, and 2.9 calls, a cycle. Measured together |
| [Clients call the owner](owner-routing.md) | 3.45 → 0.28 forwards a task. Its CPU gain was not isolated |
| [gRPC on Netty's HTTP/2](server-transports.md) | 43 → 38 µs a call; with TLS 60 → 49; HTTP 96 → 62 |
| [One link to each peer](peer-links.md) | 98 → 72 µs and 1.67 → 0.52 TCP segments a forward |
| Resident rows and their expiry index are encoded lazily (041cfe5), and sorted only at a flush (4d1ee03); one row for a dequeue's plain messages (3897ceb) | Each removed a peak of the profile. Not measured alone |
| `objects`: a loop keeps 2,048 unused key roots, not 6 to 10 s of them | Young pauses 110 → 77 ms, and 75 → 14 MB promoted by each. Wait p99 1,446 → 750 ms. CPU 0.73 → 0.77 ms, on different machines |

## Tried and dropped

- **Polling a busy loop every 4 ms, not every 1 ms.** The poll and its wake-up are 6 to 19% of the profile. At 8,000 cycles/s both took 4.7 to 4.9 cores,
  and the median wait rose by 5 ms. The time is probably in the reads, one for each client connection, and those do not combine.
- **Six compiler threads** did not shorten the warm-up.

## Where the time is

`packed`, 4 cores a server, separate machines. The cost falls with the load, because commits, polls and system calls are shared: 0.51 to 0.57 ms at
2,700 cycles/s a server, and 0.33 ms at 6,600.

| Part, at 2,700 cycles/s a server | Share |
|---|--:|
| Polling and reading sockets | 19% |
| Decoding, validating and fingerprinting requests | 17% |
| Applying commands, two thirds of it in looking up the key's row and running its rules | 17% |
| Building commits and flushes | 15% |
| Encoding and writing responses | 10% |
| The rest: store responses, peer links, timers | 18% |
| Collection and compilation | 4% |

A call costs 38 µs in the transport alone, 23 of them in the kernel. At 2.9 calls a cycle that is 0.11 ms, over half of the goal, before any
logic. So 0.20 ms needs the rest, now 0.22 ms, cut by more than half. A server allocates about 75 KB a cycle, mostly protobuf messages that are built,
copied between layers, and encoded: a request becomes a `Command`, an `Entry`, an `Outcome`, a `Reply` and a `Response`. That is what to attack next.

A cold server spends 45% of its CPU in the compiler for the first 20 to 30 s of load. On 2 cores, that builds a backlog that takes as long again to clear.
