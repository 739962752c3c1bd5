# The stall of the HTTP fleet

- Date: 2027-01-08
- Summary: The cause of a 15 s stall with 30,000 HTTP clients, and the results after the changes.

## Problem

With 30,000 HTTP clients, `packed` kept the rate of 8,000 cycles/s, but every run had one stall of about 15 s, in which the servers and the generators were
both saturated. The wait p99 was 3.1 s against a limit of 1 s. The suspects were JSON, renewals that open a second socket, and the generators' collections.

## Finding the cause

A profile of a stall shows its effects too, so I counted the machine's accepted connections (`PassiveOpens` in `/proc/net/snmp`) beside the timeline. afeb95f, three servers of 4 cores:

| Seconds after the clients' first call | Accepted a second | Wait p50, ms | Server cores | Generator cores |
|--:|--:|--:|--:|--:|
| 42 | 123 | 257 | 8.2 | 10.0 |
| 43 | 128 | 248 | 8.0 | 10.4 |
| 44 | **4,451** | 260 | 7.9 | 11.3 |
| 45 | 5,809 | 325 | 12 | 13.2 |
| 47 | 3,812 | 921 | 12 | 16.6 |
| 50 | 3,710 | 1,562 | 12 | 17.3 |

The connections came **before** the latency, so slow completions did not start the stall. Handshakes took 30% of a server's profile across its start.

The bench sends HTTP requests through the Java library. That library refreshes its sample of the cluster time after 45 s, beside the call that notices the age.
On gRPC both share a frame. On HTTP/1.1 the refresh took a second socket, and all 30,000 clients had started within two seconds: 30,000 RSA handshakes, on
top of the peak. Once completions were slow, renewals overlapped them and opened further sockets.

**So the bench was at fault.** No real HTTP client behaves like that. The Python library reads the time before the call, on the same socket.

## Changes

| Change | Why it is not kinder than real workers |
|---|---|
| The bench's HTTP transport sends the time request first, and the call after its response | That is Python's order. The extra round trip counts toward the wait, and comes every 30 to 45 s where Python's comes every 60 s |
| Each Java client draws its refresh age from 30 to 45 s | A change of the library. A gRPC fleet sent 30,000 time requests within 3 s too |

The generators now also pre-touch their heaps. Page faults had caused collection pauses of up to 490 ms; most now take 60 to 100 ms.

## Results

Three servers of 4 cores, without preloaded keys, and with 12 to 45 s measured after a warm-up of 30 s. One run each. "Later" servers are builds up to 5f0ad16, which include the [cheaper calls](transport-cpu.md) and other work.

| Layout | Servers | Bench | Wait p50 / p99, ms | CPU a cycle, ms | Steal time, % |
|---|---|---|---|--:|--:|
| `packed` | afeb95f | afeb95f | 328 / 3,389 | 1.26 | 0.8 |
| | Later | Corrected | **240 / 469** | 0.88 | 0.1 |
| `objects` | afeb95f | Corrected | 419 / 1,012 | 1.16 | 0.5 |
| | | | 378 / 1,108 | 1.22 | 0.3 |
| | Later | Corrected | 713 / 2,191 | 1.12 | 1.0 |
| | | | 814 / 2,810 | 1.17 | 1.2 |
| | Later, with huge pages for `malloc` | | 1,044 / 4,252 | 1.25 | 3.3 |
| | Later, with the ahead-of-time cache | | 1,322 / 5,485 | 1.47 | 6.0 |

`packed` meets every limit. **`objects` misses in all six runs,** although the stall is gone:

- Warm servers are about 80% busy, and pause for 80 to 120 ms about every 2 s to collect.
- In the later runs, the backlog of the cold start lasted into the measured time. Between seconds 10 and 15 those servers finished 4,800 cycles/s, against 6,900 at afeb95f, and the optimizing compiler took 33% of them, against 27%.
  Those runs also had more steal time, so a regression is possible but not shown. The cache's training makes no HTTP calls.

A full run of `objects` at 6360fcd, with the cache and 0.4% of steal time, then met every limit: a wait of 358 / 898 ms, at 1.22 ms a cycle. The margin is small.

## Single enqueues: unsolved

`peak.json` with `--protocol http --connections 30000`, but without batches, collapsed in the cold start of `objects` at 6360fcd. The generators took 17 cores for 10,000 calls/s, and then ran out of descriptors.

- **`connect` was slow.** From one source address, Linux searches the ephemeral range for a free port. In a separate test, a `connect` took 41 µs with 1,000 sockets to one server, 535 µs with 10,000 and 691 µs with 14,000.
  From 64 addresses it took 40 to 46 µs up to 15,500. Each HTTP socket to a local server now has a loopback address of its own.
- **NIO frees a descriptor at the next select,** not in `close`. A socket's permit now lasts until then.

One run with both changes reached about 5,500 cycles/s in the warm-up, from 1,800, on 12 generator cores, and over 8,000 after a minute. **It still fails, with failed calls and a growing backlog;** steal time was about 6%.

The bench sends each enqueue through a random worker's client, whose socket is usually in a long poll. So the clients need 60,000 sockets or more, and three servers with 20,000 descriptors accept 52,500.
At that limit the servers close idle connections and refuse new ones, and the machine accepted 19,000 connections a second. Servers at their connection limit therefore lose throughput.
Their `accept` also failed 79 times for lack of descriptors, probably because one read empties the backlog before any connection is admitted. Netty then stops accepting for a second.
A higher file limit was not available, and producers with bounded pools of their own were not tried.
