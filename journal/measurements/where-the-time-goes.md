# Where the fleet's time goes

- Date: 2027-01-10
- Summary: The fleet's latency is a little over twice its limit, and is mostly the store's writes. Its CPU time is 3.7 times the limit in `packed` and 2.9 times in `objects`, evenly on all servers.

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

### What follows

Calls mostly wait for the store, and the latency is 1.9 and 2.2 times its limit. The rate for each core is what is far from its limit, so each loop needs less to do.
The largest part is the transport, of which system calls are only a fifth: a loop wakes about once a cycle, and runs cold code for each event.

## After it

Commit 31944ef3, on another machine of 32 cores (AMD EPYC), with 40 s of measurement and under 0.1% of steal time. The bench reports these figures itself.
`packed` has the medians of three runs that alternated with 0.4.0's servers, each with its own ahead-of-time cache. The other two columns have one run. No run had a violation, a failed call or a lost lease.

| | 0.4.0, `packed` | `packed` | Limit | `packed`, HTTP | `objects` | Limit |
|---|--:|--:|--:|--:|--:|--:|
| Cycle p50 / p90 / p99, ms | 433 / 544 / 674 | 415 / 515 / 647 | 180 | 433 / 539 / 679 | 554 / 687 / 882 | 267 |
| Wait for the task | 246 / 355 / 479 | 264 / 365 / 497 | 120 | 255 / 359 / 492 | 379 / 501 / 686 | 207 |
| `complete` | 113 / 165 / 246 | 114 / 156 / 244 | 60 | 118 / 163 / 254 | 81 / 123 / 206 | 60 |
| Its mean wait for admission, ms | | 2 | | 2 | 3 | |
| For its commit to start | | 25 | | 26 | 1 | |
| For the write and its check | | 82 | | 83 | 72 | |
| For forwards | | 2 | | 4 | 3 | |
| CPU time, µs a cycle | 863 (827 to 879) | 503 (489 to 529) | 135 | 599 | 881 | 300 |
| Dollars per million cycles | 0.92 | 0.39 | | 0.38 | 12.47 | 10.40 |
| A loop computes | | 22% | | 29% | 38% | |
| A loop sends | | 7% | | 6% | 14% | |
| A loop waits for a core or a collection | | 7% | | 6% | 7% | |
| A loop waits for clients and the store | | 64% | | 60% | 41% | |
| Least and most busy server, cores | 2.1, 2.4 | 1.2, 1.5 | | 1.5, 1.7 | 2.3, 2.4 | |

The rate for each core is 1.7 times that of 0.4.0, and the median wait is 18 ms longer. Latencies differ between the two machines, so compare them only within one table.
Against 0.4.0's servers, the bench prints 0 for the metrics that they lack; those cells are empty here.

## What stands in the way

- **CPU time follows the number of calls and system calls.** After the tick, sending takes 12% of a server, reading 11%, the control loop and the compilers 8% each, and the rules and table 28%, with no method above 1.1%. A tick of 40 ms would save 10% more, for 90 ms of wait.
- **Latency is writes in sequence.** Three quarters of a completion is its one write. Starting commits sooner would cost more writes.
- **At ten times the peak,** the limits are the cold start and the doubling of the shards; see [those runs](ten-times-the-peak.md).
