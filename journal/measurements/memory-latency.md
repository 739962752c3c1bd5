# Why a flat profile stays flat

- Date: 2027-01-08
- Summary: Experiments that looked for one cause behind a flat CPU profile, and found none.

A cycle of the fleet takes about 1 ms in `objects`, and no method of ours has more than 1.5% of it. These experiments looked for one cause behind all of them. None gave a change worth keeping.

## By owner of the code

One server of two, each with 2 cores, at a quarter of the fleet (afeb95f): kernel 22%, compilers and collector 12%, protobuf and its generated classes 13%, TLS 9%, the rest of Netty 11%, and Wayline's own code about 31%.

## First guess: instruction cache misses

A loop handles fewer than one event of each kind in a 1 ms poll, so each might run through cold code. If so, grouping events by kind would help.

Runs differ by 15%, so this experiment changed its settings at random every 200 ms inside one run, and compared the loops' CPU time for each command over 2,180 such intervals.
Five further random bits changed nothing, and serve as the control: their apparent effects were −3.0 to +2.2%.

| Change | CPU a command |
|---|--:|
| A busy loop polls every 6 ms, not every 1 ms | −5.9% |
| All store requests, and then all responses, are sent at the end of an iteration | −2.6% |
| All sockets are read before any store response or request is handled | +1.4% |

Only the first is outside the control's range. It adds about 2.5 ms to each of a cycle's dozen hops, and gains nothing on a saturated loop, which never sleeps. So the guess was wrong.

## Second guess: a JVM setting

Eight servers, each with its own store and generator, ran at the same time on 32 unpinned cores, at a fifth of the fleet. All were still draining the backlog of their cold start.

| Setting | ms a cycle |
|---|--:|
| Unchanged, twice | 0.815, 0.904 |
| The default inlining limits | 0.915 |
| `AllocatePrefetchInstr=3`, at twice the distance | 0.810 |
| ParallelGC | 0.871 |
| Netty's pooled allocator, without the recycler | 0.810 |
| Huge pages for `malloc` | 0.785 |
| Half of the heap for the young generation, and a tenuring threshold of 2 | 0.867 |

The two controls span nearly all of the others, so no setting gains 10%. Huge pages for `malloc` deserve a longer run.

## What the profile suggests

The methods with the most time of their own are those that first touch an object after a store request: the committer's write callback, `Compactor.isBehind`, `Table.getResident`, `StoreRequest.cancel`.
Each takes 1 to 3 µs for a few loads. A server allocates several hundred megabytes a second, so after 60 ms nothing of a call is in a cache any more. The machines have no performance counters, so this is an inference.
It would explain why only fewer calls, commands and hops have ever lowered the cost by much.

## Store connections

Reconnecting is 3.3% of a server, because the store closes a connection after 100 requests, and the key exchange is post-quantum. Connections that a burst opened also time out unused.
Giving the next request to a connection that would soon time out lowered the openings from 99 to 83 a second, against a floor of 76. That is 0.5% of the CPU time, and was not kept.

## The peak against 0.1.0

`peak.json` on default settings, on an otherwise idle machine with under 0.3% steal time. These are single runs, in this order.

| Servers | Layout | Cycle p50 / p99, ms | Wait p50 / p99, ms | Server CPU ms per cycle |
|---|---|---|---|---|
| 38c9446 | `objects` | 919 / 2,132 | 622 / 1,674 | 0.80 |
| 6360fcd | `objects` | 300 / 533 | 95 / 355 | 0.95 |
| 5e1f128 | `objects` | 299 / 526 | 95 / 347 | 0.94 |
| 5e1f128 | `packed` | 220 / 414 | 109 / 277 | 0.72 |

Both layouts miss their p99 targets, 500 and 410 ms. 38c9446 gives a queue one partition by default, so its row does not show its best.
The CPU time in `packed` needs an alternated comparison: on another machine, cc008e7 took 0.65 ms and 7ed5091 0.54 to 0.58 ms.
