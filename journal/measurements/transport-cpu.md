# The CPU time between a client's socket and the root

- Date: 2027-01-08
- Summary: System calls and CPU time between a client's socket and the root, against their floor.

## Problem

The fleet takes about 1.1 ms a cycle in `objects`, and `stored-night.json` needs about 0.75. System calls were 22% of it, so I expected wasted ones: second reads, window updates, pings and wake-ups.

## System calls against the floor

`perf stat` on one server for 4 s, `objects` with TLS. The floor is one `send` and one `recv` for each call and each store request.

| For each cycle | gRPC, a quarter of the fleet on two servers | HTTP, the whole fleet |
|---|--:|--:|
| Calls and store requests | 7.0 | 7.0 |
| `send`, `writev` | 7.9 | 8.0 |
| `recv` | 8.4 | 8.5 |
| `epoll_wait` | 2.1 | 1.0 |
| `futex`, mostly the pause between two polls | 2.7 | 1.1 |
| `eventfd` writes; `timerfd` | 0.01; 0 | 0.01; 0 |

**The guess was wrong.** Sends and reads are within 13 to 21% of the floor, and peer links, large values and handshakes with the store need some of their own. The time is inside the calls: a `send` takes
about 20 µs. On loopback that includes the receiver's TCP input, and waking its thread. Wake-ups are nearly 5% of a server, and a real network would charge most of them to the other machine. Making the generators and the simulator
poll would hide that cost, and gain a user nothing, so they still sleep.

io_uring was not built. Entering the kernel, finding the socket and `epoll` are about 4% together, and it would replace them with its own work, not with none.

## Changes

Shares of the servers' samples without the compilers, at 30% of the fleet on two servers of 2 cores. Other work shared the machine, so the runs after the change had a backlog and made 2 calls a cycle, where the one before made 3.2.
That flatters the first three rows.

| Change | Before, % | After, two runs |
|---|--:|---|
| A fingerprint skips the ignored fields in the encoding, where it cleared them by reflection. The values are the same | 1.45 | 0.83, 0.81 |
| A SHA-256 instance is a clone, not a search of the providers. The share includes the hashing of names | 0.49 | 0.13, 0.23 |
| A call's metrics are found by index, not by labels | 0.37 | 0.17, 0.17 |
| `/metrics` no longer lists every file descriptor. The bench scrapes each second, so users gain less | 0.88 | 0.27, 0.28 |
| The bench reads 2,000 sockets' segment counts a second, not all. This corrects the measurement, and users gain nothing | 1.1 (another run) | 0.45, 0.51 |

Two runs of the whole HTTP fleet, with 3.5 and 2.6 calls a cycle, gave smaller differences: fingerprints 1.12 → 1.07, SHA-256 0.35 → 0.21, call metrics 0.45 → 0.27 and scrapes 0.75 → 0.11.
There, parsing JSON fell from 6.6 to 5.0%, because a field is checked for duplicates by reflection only if its name has occurred before.

Two later changes affect only HTTP:

| Change | Before, % | After |
|---|---|---|
| Base64 is decoded straight from the body's bytes. Its `char[]` and `String` were 13% of all allocations | 4.5 to 5.0 for parsing | 3.8 and 5.3: **no gain shown** |
| JSON is printed from the response's binary encoding, not by reflection | 2.7 to 2.8 for printing | 2.0 |

The shares add up to 2 or 3% of a server on gRPC, and about 5% on HTTP. That is less than two runs differ by, so the time of a cycle does not show it.

## Tried without gain

**Huge pages for `malloc`,** which holds BoringSSL's state (`glibc.malloc.hugetlb=1` with a `top_pad` of 64 MiB, for all processes). BoringSSL took 0.43 times the kernel's share without, and 0.44 with. The cold start of that run
collapsed, with 3% of steal time.

**Encoding forwards on the calling loop.** The control loop takes 8 to 9%, and a third of that is protobuf, on objects that another core has just written or will read next. In the variant, each loop
passed byte arrays to the control loop and parsed the responses itself, without copying their payloads. The control loop fell from 8.3 to 7.2%, and the other loops gained 2.0%.

## What remains

| Part of a server, HTTP fleet, `objects` | Share |
|---|--:|
| `send` and `recv`, for clients, peers and the store | 18% |
| BoringSSL, without handshakes | 7% |
| The control loop | 8% |
| Parsing and printing JSON | 6 to 7% |
| The frontend | 5% |

Encrypting a cycle's 60 KB would take about 15 µs at 4 GB/s, and BoringSSL takes 85. The rest is probably [cache misses](memory-latency.md) on the state of a connection that was last used hundreds of milliseconds ago.
A transport that cost nothing but its system calls would still leave about 0.8 ms, so the aim needs fewer calls, forwards and store requests.
