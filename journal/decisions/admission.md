# One admission policy

- Date: 2027-01-08
- Summary: Each operation declares one priority, and a busy loop starts calls in slices, renewals first.

## Problem

Everything on a loop shared one queue. At a lag of 2 s, renewals took up to 14 s, and a total crash at the peak cost 5,000 to 19,000 leases. The only
defence refused enqueues at a lag of 1 s. Priorities were declared twice, and disagreed on revoke, purge, redrive and state writes.

## Two one-line causes

Netty's epoll transport accepted one connection in each iteration, so peers waited 8 s behind 3,000 clients. Accepting the whole backlog alone took three
crashes' lost leases to about 200, on separate machines. Ping replies waited in the task queue, so clients closed 3,100 healthy connections. `BusyLoopTest` has both.

## The declaration

`wayline.proto` gives each RPC one of three priorities. A command has the priority of the RPC that it serves, or declares its own in `command.proto`. `Priorities`
reads both for the CPU (`CallScheduler`), request memory (`RequestMemory`), [state memory](full-server.md) and store requests (`RequestScheduler`). Carrying the priority in each
command was rejected, because an older server's forwards have none.

## The CPU

Earlier trials ruled out refusing on lag (goodput down 27 to 42%) and a strict order (deliveries starve). `CallScheduler` starts calls in time slices, and needs
only `Loop`, so the simulation runs it too.

The table is from the virtual clock: three servers of 2 cores, `--rate 4000 --slowdown 2 --shards 32 --rate-factor 3`, seconds 10 to 15, one seed. Pairs are `objects` / `packed`. A *step* is the cost
of the calls that start between two rounds of the loop's other tasks, and a *turn* that of one queue's calls.

| Version | Cycles/s | Follow-ups' delivery p99, s | `OVERLOADED` a cycle |
|---|---|---|---|
| No scheduler | 1,546 / 5,851 | 17.5 / 10.0 | 0 / 0 |
| Step 64, turn 32, urgent weight 3 | 1,846 / 4,063 | 0.9 / 6.2 | 3.3 / 0.8 |
| Step 512 | 1,905 / 3,818 | 1.2 / 9.9 | 2.5 / 0.7 |
| Step 4,096, weight 1 | 2,181 / 5,199 | 12.7 / 10.3 | 2.8 / 0 |
| Step and turn are half the number of waiting calls, up to 2,048; weight 1 | 1,825 / 4,893 | 2.7 / 12.5 | 0.7 / 0 |
| The same with weight 3 (chosen) | 1,864 / 5,454 | 2.7 / 9.2 | 0.2 / 0.1 |

The first version was the wrong guess. Low latency is expensive here: commits and consumers' batches shrink, and take the CPU time that they get. And equal turns let
the polls of 40 follow-up queues starve the one task queue's enqueues, which then timed out and were retried.

The scheduler is not free. It costs 7% of the goodput in `packed` above, and 20% with a single loop in `objects`, where follow-ups then stay at 2.5 s and do not rise without end.

On separate machines, with `overload.json` shortened to 50 or 60 s and small payloads, one run each:

| | Worst 5 s, cycles/s | Wait p99, s | Delivery p99, s | Failed calls | Lost leases |
|---|--:|--:|--:|--:|--:|
| `objects`, no scheduler, 30 s of warm-up | 4,790 | 16.5 | 32.5 | 4 | 0, and at least 166 in the warm-up |
| `objects`, 45 s of warm-up | 3,443 | 4.9 | 32.8 | 0 | 0 |
| `packed`, with the [cache](cold-start.md) | 3,989 | 0.9 | 11.9 | 0 | 0 |

`objects` ended before its backlog had cleared. Its six cores finish about 9,000 cycles/s, and its follow-up consumers are a closed loop that falls behind at that latency.

## One tenant floods a queue

In the request memory, a queue or a connection may take twice what is free. Three real servers and their store shared five cores. One tenant ran 320 cycles/s, and another suddenly
sent 30,000 single enqueues a second to a new queue. One run each:

| The first tenant's wait p99, ms | Before | The flood's first 15 s | Afterwards, under the flood |
|---|---|---|---|
| `objects` | 240 to 310 | up to 2,900 | 290 to 370 |
| `packed` | 170 to 240 | up to 1,300 | 190 to 240 |

No view changed. The first 15 s miss the goal of twice the latency. In them the queue grows, and the servers and the second generator compile on the same cores; those causes were not separated.

[One queue for every resource](admission-queue.md) continues this entry.
