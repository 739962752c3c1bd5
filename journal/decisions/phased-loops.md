# Loops that read their input at a common tick

- Date: 2027-01-10
- Summary: A tick of 10 ms saves 18% of the loops' time in both layouts, and adds 10 to 30 ms to a task's wait. Longer ticks, fewer wake-ups and finer phases gain little more.

A busy loop polls once a millisecond and finds one or two events, so its code runs with cold caches. An earlier trial saved 15% with polls 10 ms apart, and added 40 ms to the median wait,
because every hop between loops waited too.

## The design

All loops of a process read their sockets at the same instants, a sixth of a store write apart, and at most 10 ms. A loop then runs its tasks, and only afterwards wakes the loops for which it has queued some.
So a call waits once in each server, however many loops it passes. Tasks and short timers never wait, so the tick does not look like lag. Frames to peers leave midway between two ticks.
An idle server has no tick, a store that writes in under 30 ms keeps the present 1 ms, and so does a loop with a transfer that waits for its socket or has just read 32 KiB from one.

## The first trial

Commit f247a64c, "Try ticks and wake-up rules behind run-time settings", changes its settings in random order every 4 or 5 s of one run. Each table is one run, with single enqueue calls and TLS.
CPU is in µs a cycle, of the whole servers or of their loop threads. The latencies are medians of each second's percentiles, in ms, from 8 to 21 seconds a row.

**A quiet machine,** `packed`, three servers of 4 cores, 4,000 cycles/s and 15,000 connections:

| Setting | Servers | Loop threads, in each period | Wait p50 / p99 | Context switches/s |
|---|--:|---|---|--:|
| Unchanged | 1,125 | 1,109, 1,053, 1,120, 987 | 108 / 270 | 13,000 |
| 3 ms | 1,102 | 1,110, 979, 1,017, 994, 1,040 | 110 / 284 | 13,800 |
| 6 ms, but not on the control loop | 1,052 | 974, 1,037, 918, 968 | 114 / 285 | 10,400 |
| **6 ms** | 1,020 | 914, 1,005, 956, 960 | 115 / 276 | 9,000 |
| 6 ms, and the control loop wakes no other | 1,009 | 929, 917, 988, 916, 885 | 116 / 276 | 7,500 |
| 12 ms | 943 | 907, 920, 848 | 126 / 300 | 5,500 |

Two runs at the full 8,000 cycles/s, one for each layout, timed out without output. Their servers had no ahead-of-time cache and their host was contended, but the cause is not known.

**A machine with a load average of 150 to 250,** two servers of 2 cores, 2,000 cycles/s. These figures are only diagnostic: eight identical settings gave 1,014 to 1,132 µs, from 3 to 7 seconds each.

| Setting | `packed`: servers | Wait p50 | `objects`: servers | Wait p50 |
|---|--:|--:|--:|--:|
| Unchanged | 978 | 123 | 1,338 | 267 |
| 6 ms, and tasks wait too | 994 | 137 | 1,407 | 346 |
| 6 ms, with a poll at every wake-up | 1,018 | 129 | 1,360 | 266 |
| **6 ms** | 956 | 133 | 1,323 | 306 |
| 12 ms | 920 | 142 | 1,227 | 332 |
| 20 ms, and tasks wait too | | | 1,296 | 307 |

Where the cores never idle, the gain nearly vanishes. So it may come from fewer wake-ups of an idle core, and not from warm caches as we had guessed. It would then not raise the highest rate.

### Why it was reverted

No setting saved time without adding a wait. We had hoped that input is free to wait while its root's commit is in flight, but the store's responses wait for the tick too, which lengthens every commit.
Single calls have a median cycle of 221 to 225 ms in `packed` and 298 to 311 in `objects`, against targets of 220 and 300. So the tick was reverted.

Commit a72bdb5d, "Let busy loops read their input at a common tick", has the design without the trial's settings. It has unit tests, but has not run under load.
In the trial, timers waited for the tick too. On the control loop that was a mistake, since the trial gave Netty the wrong clock. This commit keeps timers of up to 20 ms exact, so it may gain less.

## The second trial

[The commit log](commit-log.md) then freed 80 ms of a cycle in `packed`. Each table below is one run, whose settings changed in turn every 3 s, in all servers at once. It had two servers of 2 cores on private cores of a busy machine, TLS, and no ahead-of-time cache.
CPU is the mean of the loops and the control loop, in µs a cycle, from 12 to 16 seconds a row; its standard error is 5 to 14. Waits are medians of about 7 seconds' percentiles, in ms, and vary by about 8.

| Tick | `packed`, 2,400 cycles/s, 9,000 connections, batches | Wait p50 | `packed`, 900 connections, single calls | Wait p50 | `objects`, 2,000 cycles/s, 7,500 connections, batches | Wait p50 |
|---|--:|--:|--:|--:|--:|--:|
| 1 ms, as before | 563 | 226 | 668 | 106 | 903 | 364 |
| 6 ms | 468, 490, 482 | 241, 243, 260 | 570 | 114 | 772 | 380 |
| **10 ms** | | | **551** | **116** | **732** | **387** |
| 12 ms | 466, 447 | 261, 258 | | | | |
| 15 ms | | | 539 | 127 | 733 | 410 |

The repeated figures were meant to be different designs, but the bench's wrapper of `Loop` dropped the new method. They show the noise.

### Phases that follow the log

A call waits for its loop's next entry anyway. So in b599ae6c, "Try reading clients once for each log entry" (reverted), a quiet client's socket was read only before an entry, about every 35 ms, and the entry waited until all loops had read.
The store and the peers kept the tick. I expected the 30% of a 30 ms poll, for no latency.

| Tick | Clients at every tick | Once for each entry | That, and all requests decoded before any starts |
|---|--:|--:|--:|
| 3 ms | | 485 | |
| 6 ms | 487 | 475 | 476 |
| 9 ms | | 443 | |
| 12 ms | 458 | 454 | |

That is within the noise, for a barrier, a wrapper around each socket and a new method of `Loop`. I did not count how many reads it deferred. Timers that must follow a poll force one about 20 times a second, and will have split some batches.

### The limit of batching

| Setting | CPU | Context switches a cycle | Commands a cycle | Wait p50 |
|---|--:|--:|--:|--:|
| **10 ms** | 473 | 0.90 | 3.98 | 272 |
| 20 ms | 459 | 0.78 | 3.89 | 296 |
| 40 ms | 428 | 0.73 | 3.76 | 362 |
| 10 ms, and short timers wait too | 477 | 0.86 | 4.09 | 279 |
| 10 ms, and short timers and other loops' tasks wait too | 499 | 0.66 | 4.18 | 298 |
| 5 ms, and the same | 513 | 0.94 | 4.09 | 268 |

Four times the batch saves a tenth, and the commands alone fall by 6%. Fewer wake-ups alone save nothing. [What remains](../measurements/front-end-cpu.md#after-the-tick) is spread over the code that each call runs.

### In an overload

One run offered 8,600 cycles/s to two servers of 2 cores, which were still compiling, with 4% of steal time. It shows no gain in CPU time at saturation, and no loss. Its weights changed and calls failed, so it does not measure the highest rate.

| Tick | CPU, divided by the whole run's mean rate | Median cycles/s |
|---|--:|--:|
| 1 ms | 479 ± 18 | 4,673 |
| 10 ms | 463 ± 11 | 5,726 |

At the ordinary load, a command waited under 0.6 ms for admission on average, and both servers kept their full weights (one run in each layout).

## The decision

A tick of 10 ms in both layouts: 15 ms saved at most 2% more, and doubled the added wait. It starts when a loop uses 15% of a core and ends below 8%, because a loop of the fleet may soon need less than the former threshold of 25%.
A contended lease pays too: its grants fell from 9 or 10 a second to 8 or 9.

## The other transport costs of `objects`

One profile of the small cluster, with batches of 250 tasks, before [the MD5 was removed](upload-checksums.md):

| Cost | Share |
|---|--:|
| `send`, to all peers, clients and the store. On loopback it includes the receiver's TCP | 13% |
| TLS | 10% |
| The control loop, of which 2.5 points are `epoll` | 9% |
| The garbage collector | 5% |
| MD5 | 4.5% |
| `recv`; Netty's allocator; TLS handshakes | 3%; 2.5%; 2% |
| SigV4; parsing the store's HTTP | 1.6%; 1.3% |
| Waking the control loop for each request that waits for a rollback check | 1.5% |

Two changes were tried in one diagnostic run:

| Change | Result |
|---|---|
| ec6e4bd7, "Share one hop between the requests that wait for a rollback check" | Context switches fell from 7,300 to 3,800 a second, and the control loop from 129 to 107 µs. The servers' total did not change (1,183 and 1,195). Reverted |
| Rollback checks 10 ms apart instead of 25 | No change in the median wait (230 and 234 ms) |

The first also changed the simulation's random draws, and `IsolatedServerTest.deadHoldersLeaseExpiresOnTimeWhileReadsLag` then failed in `packed`, with 6,087 ms against a bound of 6,000.
Of 40 seeds, 13 exceeded that bound with the change and 10 without it, so the test passes by its seed.
