# The CPU time of a cycle

- Date: 2027-01-08
- Summary: The changes that reduced a cycle's CPU time, with each one's effect, and those that were dropped.

## Problem

A cycle took 0.50 ms (`packed`) and 0.64 ms (`objects`) at the highest rate, as 6.6 commands of two hops each. The goals were 0.20 and 0.50 ms.

## Changes

Few of these were measured alone on a quiet machine, so the table gives the count that each one changed where there is no time.

| Change | Its own effect |
|---|---|
| A task lives in its key's shard, and `next` | 6.6 → 4.7 to 5.7 commands, and 2.9 calls, a cycle. Measured together |
| [Clients call the owner](../decisions/owner-routing.md) | 3.45 → 0.28 forwards a task. Its CPU gain was not isolated |
| [gRPC on Netty's HTTP/2](../decisions/server-transports.md) | 43 → 38 µs a call; with TLS 60 → 49; HTTP 96 → 62 |
| [One link to each peer](../decisions/peer-links.md) | 98 → 72 µs and 1.67 → 0.52 TCP segments a forward |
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

## The fleet's transports

Profiles of a third of the fleet (10,000 TLS connections, two servers of 2 cores, half of the peak rate) and of one 2-core server near its highest rate. The machines' speed varies too much
for small timings, so each change's own effect is its share of the server's profile, before and after.

| Change | Share, % | |
|---|---|---|
| A client with only long polls pings every 3.75 s, not every 0.75 s | 8.4 → 2.2 | The answers alone. TCP segments a cycle: 22.2 → 15.3. Such a client leaves a frozen server up to 3 s later |
| Small `Exchange` frames bypass the flow controller, and are encoded into an array | 14.6 → 12.7 | Sending responses, without TLS. With TLS there was no gain |
| No flush without a write | 1.6 → 0.6 | The TLS handler encrypted an empty buffer after each read |
| The status takes memory figures from counters, and skips idle key roots | 1.6 → 0.2 | At one scrape a second; it was 6.5% in an overload. The figure `roots` can now lag by a quarter |
| No check of names for a token that covers all | 0.8 → 0 | |
| The store's signer reuses its digests and buffers | 1.5 → 1.6 | No gain in time, although it made 8% of the allocations in `objects` |
| One SHA-256 instance for each thread | 1.0 → 0.5 | Removed: the core has no thread-local state |
| All together | | Fleet, `objects`: 1.66 → 1.45 ms a cycle. Shared connections, `packed`: 0.507 → 0.484. One run each |

**Wrong guess: HTTP's cost is JSON.** Parsing and printing are 6 to 9% of a server, and a warm HTTP cycle cost no more than a gRPC one before these changes (1.16 against 1.25 ms).
Its cost is handshakes. A renewal that overlaps a completion needs a second socket, and the slower the completions, the more overlap: handshakes took 12% of the servers in the full fleet after a cold start.
Both libraries now postpone that renewal until half of the TTL. Its gain has not been measured.

Fingerprints take 1 to 2%, and a cheaper function would change stored values. [A later change](transport-cpu.md) computes the same values with less work.

**What remains.** No frame above 3% is ours. Near the highest rate, the kernel takes 18% (`packed`) and 25% (`objects`), commits and flushes about 20%, rules 14%, the frontend and decoding 14%, and the collector and
compiler 10 to 15%. A call costs one `recv` and one `send`, and a cycle in `objects` three store requests more; only fewer calls lower that.
