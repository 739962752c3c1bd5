# One queue for every resource

- Date: 2027-01-08
- Summary: Calls that lack CPU time, memory or store requests wait in one kind of queue, with one policy for priorities and fairness.

## Problem

[The first admission policy](admission.md) covered only CPU time. Four other mechanisms had their own order and reaction: `PollLimiter` queued, `EnqueueLimiter` refused, reads polled for
memory, and a congested store refused. `CallScheduler` also seemed to cost 23% of the goodput, and a short flow could wait for a turn of 2,048 behind a flood.

## Design

`AdmissionQueue` holds the policy: priorities, fair turns, timeouts and the delay counters. Each resource has an instance, and supplies only a function that tries to start a call.

- **A partition's slots.** Polls and enqueues turned out to have the same rule: wait for a slot, and leave once the queue has grown. An enqueue was refused even while the count was still 1, which told its client nothing.
- **The store.** New work waits before it loads a root, in one queue for each throttled prefix. In `StoreAdmissionTest`, 14,000 acquisitions arrive at twice a new bucket's limit, and none is refused.
- **`growForBurst` stays.** It sizes a queue and delays nothing. Without it, the wait p50 of a new queue's first 5 s rose from 101 to 191 ms in `packed`, and from 73 to 107 in `objects` (virtual clock, one seed).
  With batches of 1,000 it rose from 113 to 211, and from 166 to 285.

## The 23% were mostly deferred work

The earlier figure counted only tasks. Without a scheduler, follow-ups starve, and their CPU time goes to tasks. Virtual clock, one seed, seconds 10 to 15 of
`--layout packed --servers 6 --cores 1 --shards 24 --rate 4000 --slowdown 4`, which is about 1.5 times the capacity:

| Policy | Cycles/s | Follow-ups/s (4 are due for each cycle) | Dequeue calls a cycle | `OVERLOADED` a cycle |
|---|--:|--:|--:|--:|
| No scheduler | 3,696 | 4,684 | 0.23 | 0 |
| Equal turns of 32, slices of 6 ms | 2,264 | 7,962 | 0.73 | 0.46 |
| Dequeues in a class of their own, with an equal share | 2,647 | 8,701 | 0.16 | 0.01 |
| With a third of that share | 2,335 | 9,579 | 0.28 | 0 |
| **The same with slices of 20 ms and steps of 512** | 2,697 | 10,029 | 0.15 | 0 |

The last three rows also had [load balancing](placement.md), which the first two lacked.

Equal turns had failed before, because 40 queues' dequeues starved one queue's enqueues. The overload then sits in open calls, workers are idle, and every task needs a dequeue call.
A lower class for dequeues moves it into the stored backlog, where `next` delivers and batches are full. Turns no longer need to grow with a flow.

## The model was wrong about short slices

It preferred 6 ms to 20, by 2 to 4%, so that version landed (bef8710d). One real server of 2 cores in `objects`, offered 8,000 tasks/s:

| Slice, ms | Step | Cost of a job's start | Cycles/s, each run |
|--:|--:|--:|---|
| 6 | 64 | 12 | 2,501, 2,303 |
| 25 | 64 | 12 | 2,867, 2,564, alternated with the row above |
| 6 | 64 | 12 | 1,919, 2,025, on a later build and a shorter overload, as are the rows below |
| 20 | 512 | 12 | 2,996 |
| 6 | 64 | 4 | 3,112 |
| 20 | 512 | 4 | 2,721, with turns of 256 |

Runs on that machine differ by 15% or more. I chose 20 ms, 512 and 8. The model has no instruction cache and no system calls, which probably favour long runs of one kind of work.
A high cost for a job's start shrinks `AcquisitionWindow` until `next` comes back empty. A low one leaves enqueues waiting for 3 to 5 s.
