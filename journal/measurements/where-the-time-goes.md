# Where the fleet's time goes

- Date: 2027-01-10
- Summary: The fleet's latency is within twice its limit, and is mostly the store's writes. Its CPU time is five times the limit in `packed` and three times in `objects`, evenly on all loops.

## Method

`peak.json --connections 30000 --secure --enqueue-batch 1000 --server-cores 4`: the whole fleet, 8,000 cycles/s on three servers, on one otherwise idle machine of 32 virtual cores. One run for each layout.
The job is a steady stream and not a batch, so its phases are those of single requests, and its "machines" are the 12 event loops.
Running and runnable times are each thread's `/proc` scheduler counters over 40 s of the measurement. async-profiler divided the running time, by the innermost frame of Wayline. The `packed` run had 5% of steal time, and took 5% more than a run without it.

The limits:

- **Latency.** The simulated store's median write takes 60 ms, and its read 27. A wait needs two writes in `packed` (the enqueue of a batch, then its move with the claim), and a cycle three. `objects` needs four writes and a read for a cycle.
- **CPU time.** A minimal server with the same sockets, TLS and payloads, but without HTTP/2, expiry, compaction, forwards and recovery, took 135 µs a cycle, and 300 with the store requests of `objects`. Hashing and copying the payload once takes 12 µs.

## Before the work on the data path

Commit 1144d7de, with the commit log turned on.

| | `packed` | Limit | `objects` | Limit |
|---|--:|--:|--:|--:|
| Cycle p50 / p90 / p99, ms | 341 / 434 / 581 | 180 | 592 / 750 / 917 | 267 |
| Wait for the task | 216 / 301 / 432 | 120 | 377 / 498 / 653 | 207 |
| `complete` | 100 / 140 / 224 | 60 | 72 / 118 / 205 | 60 |
| A follow-up's delivery | 317 / 475 / 573 | | 529 / 685 / 829 | |
| CPU time, µs a cycle | 676 | 135 | 922 | 300 |
| Sockets, TLS, Netty, HTTP/2 and peer links | 297 | | 368 | |
| Gateway and frontend | 51 | | 46 | |
| Rules and runtime | 101 | | 110 | |
| Table | 71 | | 70 | |
| Store client and checksums | 89 | | 214 | |
| Compilers and garbage collector | 47 | | 80 | |
| Other | 20 | | 34 | |
| Of all this, in `send` and `recv` | 65 | | 106 | |
| A loop runs | 37% | | 50% | |
| A loop waits for a core | 2% | | 5% | |
| A loop waits for clients and the store | 61% | | 45% | |
| Least and most busy loop | 32%, 41% | | 48%, 53% | |

Servers use no disk. No loop or server is last: the load is even. The slowest 1% of calls take about twice the median, as the store's writes do (p99 120 ms, and 0.5% take a second unless they are hedged).
I did not trace single slow calls.

## What follows

Calls mostly wait for the store, and the latency is 1.9 and 2.2 times its limit. The rate for each core is what is far from its limit, so each loop needs less to do.
The largest part is the transport, of which system calls are only a fifth: a loop wakes about once a cycle, and runs cold code for each event.
