# Matching on saturated servers

- Date: 2027-01-08
- Summary: Matching consumers to partitions without spending a saturated server's CPU time on transfers.

## Problem

Cold servers in `objects` finished 3,000 to 4,000 cycles/s while they answered 12,000 to 18,000 dequeues a second with a hint, in `burst.json` and after a total crash. Each
transfer is a client's call, so the coordinator used up the CPU time that it was trying to distribute.

It had two causes. A partition whose consumers waited for the acquisition window still reported unserved messages, and asked for more. And transferred consumers took seconds to arrive,
where the coordinator assumed 200 ms, so it sent them again.

## Attempts

| A throttled partition reports | Result |
|---|---|
| Unserved messages, if they outnumber its consumers (before) | Up to 16,000 new workers stay at partition 0 until its backlog ends. Wait p99 of 8 to 14 s for the first 20 s of `stored-night.json` |
| Consumers beyond one window as idle (5061123) | They circulate: up to 2.0 dequeues a task on the virtual clock, and a fifth less goodput |
| Those beyond four windows, and no unserved messages while the window is full | No better on real servers. A lagging loop refills its window only every few hundred ms, so it was rarely full when it was measured |
| **That it is throttled, from the first wait until its last waiter is served** | Chosen. It is no target, and gives up only what exceeds an even share |

A target now takes no part for a millisecond for each consumer that it was sent, and those count toward the even share. In the model of a burst on servers 2.5 times slower, transfers
end 3.5 s after its start.

I repeated the mistake of [the first top-up](consumer-matching.md): a supplied partition was represented by an empty load, which a new rule took for a shortage. A trace of the
transfers in the model showed that at once, after a run on real servers had shown only a p99 of 10.7 s.

## Spreading an idle fleet

30,000 idle workers waited at partition 0. A burst then grew the queue to 5, 13 and 24 partitions, and moved most workers twice, on cold servers. Idle consumers now count in the size: a partition for each 1,024,
up to one for each loop. More would cost the peak about $0.45 per million cycles in writes (calculated). Only consumers that name a partition count, because the others return to partition 0 with each poll, and their transfers cost writes.

## A reserve for `next`

When the servers cannot keep every worker busy, the workers queue, each `next` is empty, and each task takes a second call. After 2 s of that, a partition now uses its window for
a reserve of tasks that only `next` may take. Waiting dequeues get the excess, in order.

| Virtual clock, three saturated cores, 3,000 workers, seconds 15 to 25 | Cycles/s | Dequeues a task | Wait p50, ms | Gap p99 |
|---|---|---|---|---|
| First in, first out | 712, 691 | 0.78, 0.84 | 2,409, 2,580 | 3.5 s |
| **Reserve after 2 s** | 748, 739 | 0.49, 0.52 | 810, 823 | Up to 20 s |
| Reserve after 0.3 s | 730, 740 | 0.55, 0.56 | 1,047, 1,106 | Up to 20 s |

The price is that surplus workers stay idle for longer. The delay of 2 s keeps a short burst fair.
In `overload.json`, real servers of two cores then drained 8,000 to 9,500 cycles/s at under two calls a cycle; there is no real run without the reserve. After later changes of the admission, the same model
queues its calls before the partitions, and seldom starts a reserve.

## Fair acquisition windows

In that run the oldest tasks waited 47 s, where first in, first out over the whole queue gives about 33 s (calculated). A window grew by 0.2 for each prompt reply and shrank by 1 for each late one. Both
steps are proportional to its size, so the windows of one queue do not converge, and the one with the longest latency falls to its floor. The growth now falls with the square of the size.

| Virtual clock, 12 saturated partitions, windows scaled to a fifth, 15 s | Windows | Slowest partition, tasks/s | Cycles/s |
|---|---|--:|---|
| Equal steps | 17 to 204 | 68 | 1,798 to 1,839 |
| **Smaller steps for larger windows** | 27 to 183 | 103 | 1,821 to 1,844 |

The mean is 153, so this halves the gap and does not close it. Weighting a window by the age of its oldest task needs the other partitions' ages, and was not built.

## On real servers

`objects`, shortened rows without a preload, one run each on a shared host.

| Row | Build and options | Steal | Result |
|---|---|--:|---|
| `burst.json` | An earlier build, `--task-partitions 24` | 0.2% | p99 of 3,117 ms; warm servers drain 12,500 to 13,500 cycles/s |
| | Defaults, circulating consumers, eager compilation from the start-up cache | 7% | 10,682 ms |
| | Defaults, throttled partitions | 6% | 8,536 ms |
| `scarce-workers.json` | Defaults, the first 25 s | 5% | 8,272 cycles/s, 6.83 commands a cycle, delivery p99 of 2,148 ms and falling (limit: 2,000) |

**`burst.json` still fails.** Until the JIT has compiled the cycle, which takes about 10 s, the servers finish only 4,000 to 8,000 cycles/s. Both runs with defaults used a changed training of the
start-up cache. The steal hid any effect of that, so I did not keep it.
