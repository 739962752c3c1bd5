# The CPU time between a client's frame and its root

- Date: 2027-01-10
- Summary: Decoding, the frontend and routing take 18% of a cycle, no method over 1.5%. Fewer copies saved 12% of the allocation and about 2% of the time; sockets and TLS cost as much again.

## Method

`peak` in `packed` at a fifth of its size: three servers of one core, 16 shards, 6,000 TLS connections, `--enqueue-batch 1000`, 1,600 cycles/s. async-profiler sampled CPU time for 28 s, and then allocation.
**These are diagnoses on a shared machine, one run each.** Unchanged code took 1.38 ms a cycle there, against 0.84 on a quiet fleet. So stages are compared with a reference that the changes do not touch: the
samples in encoding and writing roots, segments and chunks, without MD5. Two runs of the same path differed by 3% in that ratio. Compiler threads are left out; they had 15% of all samples after 55 s.

## Profile

| Stage | Share | Largest parts |
|---|--:|---|
| Reading a call | 9% | BoringSSL 2.5, `recv` 2.1, Netty's pipeline and buffers 3.5, HTTP/2 0.8 |
| Decoding, the gateway and building responses | 9% | Parsing 1.5, encoding responses 0.9 |
| Frontend | 7% | Follow-ups 1.3, fingerprints 0.8, SHA-256 of states 0.7, receipts 0.6 |
| Routing and admission | 1.5% | |
| Sending a response | 8% | `send` 4.0, TLS 1.9 |
| Peer links | 15% | Mostly wake-ups and system calls of each tick, whatever the number of forwards |

With HTTP, parsing JSON takes 6.6% and printing it 2.6%; reflection is 1.9 of the former.

## Roofline

A cycle has 11.3 KB of payload. Copying it once, and hashing the state, takes 12 µs. Its 2.8 calls need 2.8 reads and writes of a TLS socket, and the kernel and BoringSSL take 9.6% for those: 80 µs of 840.
That is the floor of this part, about 90 µs, unless there are [fewer calls](../decisions/fewer-calls.md). The five stages before the peer links took 290 µs; by the ratios here and there, they take about 260 now.

## Changes

| Commit | Own gain |
|---|---|
| c65f9305, "Parse payloads in place, and do less for each call" | Allocation 204 → 180 KB a cycle. Decoding and frontend 0.70 → 0.59 of the reference; all 6.25 → 6.10. Raw: 1.384 → 1.368 ms, side by side |
| 67036f88, "Send a next dequeue inside its completion or acknowledgement" | Measured only together with routing by call rate: peer links 0.96 → 0.80, all 6.10 → 5.77. By the forwards that each removes, about half is its own |
| 1fdf1997, "Copy and scan JSON payloads less" | Not measured. The search and the copies that it replaces had 0.7% of the HTTP profile, and about 2% of its allocation |

A request's byte strings are now slices of its frame. One that a root keeps is copied unless it fills three quarters of the frame, so that a client cannot make a small state hold a large frame.
An inline state is copied once or twice before its root, and a follow-up three times: into the frame's array, its batch and the command.

## Not built

| Idea | Its share of the profile |
|---|--:|
| Hand-written codecs and plain objects for the three frequent commands | At most half of 16%. Commands are protobuf messages in every rule and on the peer links, and a second form would be a second path |
| An own HTTP/2 layer | 1.2% |
| Forwards that stay encoded | 3.4% of parsing and encoding, of which the owner's parse is needed anyway |
| No reflection in the gRPC decoder and gateway | 0.4% |
| The cluster time in every response, in place of a call every 37 s | 0.5%; the request already shares a packet |

## Wrong guesses

Copies looked like the main cost, with 201 KB allocated a cycle. All array copies together were 1.7% of the samples. We then blamed cache misses in code and in each connection's objects, and the second half of that was wrong too.

## After the tick

These runs had two servers of 2 cores on private cores of a busy machine: `packed` with the log, 2,400 cycles/s, 9,000 TLS connections, and no ahead-of-time cache. The machine's speed varied by 10% between runs.
So **Java time** is the samples of the loops in Java code, divided by those in socket calls and hashing, which no change here affects. Two runs without a change gave 5.42 and 5.33, and the two servers of one run differed by up to 13%.

| Change | Own gain, one run each |
|---|---|
| 8b899391, "Fingerprint a request from its own bytes" | Fingerprints 1.78 → 0.34% of a server. The scan that counts a request's values also proves its encoding canonical, at the same cost as before. A request with attributes, and HTTP, are still encoded again |
| ab606ea2, "Take a small response to its socket in fewer steps" | Sending a response, without the system call: 1.28 → 1.15 times that call, or 0.6% of a server |
| Both | Java time 5.33 → 5.24, with other changes between the two builds |

| Tried without enough gain | Result |
|---|---|
| ParallelGC, for its cheaper barriers | Java time 5.10, or 3% of a server. Its full collections would outlast the 0.8 s after which peers suspect a server |
| The JVM's default inlining limits | 5.06, but the compilers took 2.1 times as long, which a cold start cannot afford |
| Those, `MaxInlineSize=70` and `TypeProfileLevel=222` | 4.98, and 1.9 times as long |
| `TypeProfileLevel=222`, `UseSystemMemoryBarrier`, and forced inlining of protobuf's generic methods | 5.41 |
| Huge pages for `malloc`, with Netty's pooled allocator and without its access checks | 5.28. BoringSSL was unchanged: 0.456 of the reference against 0.455 |
| `MADV_COLLAPSE` on all private memory of one server, metaspace included | Its time was 1.01 to 1.10 of the other server's before, and 0.98 to 1.07 after. The heap and the code already have huge pages |
| Loading a connection's 130 objects together before each read and response (4e85f6ce, reverted) | A response took 19.8 µs instead of 20.4, and a read 35.5 instead of 35.7, chosen at random for each call. So misses on those objects are not the cost |
| Read buffers of at least 16 KiB, where Netty's shrink after small requests | 0.892 `recv` calls for each `send`, against 0.885 on the other server of the same run, in `objects` |
| Longer prefetches for allocation | In a microbenchmark, allocating in a young generation of 1 GB costs about 35 ns a KB more than in one that fits in the cache. That is 1% of a cycle |

### What stands in the way

Shares of a server, in the last profile:

| Part | Share | Of which |
|---|--:|---|
| Sending 2.8 responses a cycle | 12% | `send` 5.3, TLS 2.8, encoding 1.0 |
| Reading and decoding their requests | 11% | TLS 2.8, `recv` and `epoll` 2.3, parsing 1.5 |
| Gateway and frontend | 8% | Follow-ups 2, SHA-256 of states 1.6 |
| The control loop | 8% | Parsing and encoding forwards 1.5, rollback checks 1 |
| Compilers, two minutes after the start; collector | 8%; 2.4% | |

No method of ours in these parts has 0.5% of its own. Twice the tick, prefetching and huge pages each gave at most 3%, so this time follows the number of calls and forwards.
Halving it would take our own TLS records, HTTP/2 and protobuf codecs, or half of the calls.
