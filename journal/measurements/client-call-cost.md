# The cost of a client call

- Date: 2027-01-08
- Summary: The CPU time of one client call against its roofline, and the attempts that gained nothing.

## Problem

Client calls and socket reads took 186 µs of a cycle's 579. With thousands of connections, nearly every call is a frame of its own. The aim was 20 µs a call.

## Roofline

A lone call needs one `recv`, one `send` and a share of an `epoll_wait`. It also costs two TCP segments: the reply waits 60 ms for the store, which
is longer than Linux delays an acknowledgement. In the profile the kernel takes 59% of an `Exchange` call, or about 23 µs, so **20 µs is below this
machine's floor**. On loopback that includes the receiver's half of each segment. Only fewer frames get under it.

## Measurements

`ClientCallBenchmark`: event loop CPU for a `complete` with `next`, 4 KiB of state each way, 1,000 connections, a fake core that answers after 60 ms. Old and new
ran at the same time on a loaded virtual machine; the figures are three consecutive windows of one run. Other runs were up to 50% slower on both sides.

| Transport | Change | Before, µs | After, µs | Allocated, KB |
|---|---|---|---|---|
| `Exchange` | grpc-java to Netty's HTTP/2 codec, memory accounting included | 42, 45, 42 | 37, 40, 39 | 11.1 to 11.1 |
| `Exchange`, 30 bytes | The same | 42, 41, 42 | 39, 36, 38 | 3.3 to 3.0 |
| `Exchange`, TLS and a token | The same | 61, 62, 60 | 51, 49, 48 | 11.6 to 11.9 |
| HTTP | `JsonFormat` to Jackson's streaming API, and no idle timer for each call | 97, 99, 94 | 64, 64, 61 | 141 to 39 |
| HTTP, TLS and a token | The same | 115, 110, 105 | 69, 68, 68 | 142 to 40 |

The largest items left in HTTP are Jackson's scan of base64 text (7%) and printing (8%).

## Tried without gain

Each alone, beside a control of 48, 44, 46 µs:

| Option | µs |
|---|---|
| The DATA frame's header and payload in one buffer, for `send` in place of `writev` | 57, 43, 44 |
| Busy loops poll every 4 ms, not 1 | 45, 45, 45 |
| Clearing `TCP_QUICKACK` after each reply, since the acknowledgement inside `recv` is 15% of the profile | 50, 43, 44 |
| Netty's pooled allocator in place of the adaptive one | 48, 44, 45 |

**Wrong guess: grpc-java was most of the cost.** It was about a tenth. Its removal is justified by [memory](../decisions/server-memory.md), not by speed.
