# Queues that size themselves

- Date: 2027-01-08
- Summary: A queue sets its own partition count, and a retry still meets its request record.

## Problem

A queue had one partition unless the user configured more before its first use. With one, the peak failed in both layouts. With many,
every idle partition polled every other.

## A retry must meet its record

| Option | Verdict |
|---|---|
| Route by the present count; a retry consults the earlier partitions | Wrong. A delayed *first* attempt goes straight to the new partition, after its retry was applied in the old one |
| Every request consults the earlier partitions for one window, after a two-phase change | Right, but it needs a history of counts, and a burst pays a write for each step of growth for six minutes |
| **The first partition never depends on the count; a partition that passes a request on commits where it went** | Chosen. One field in the request record, no protocol for a change, and the same mechanism moves a plain HTTP long poll to a partition with messages |

Libraries put the count that they last saw into the request, so they take one write. A request with a caller's own ID and no count starts
at partition 0, which passes it on only when it is overloaded.

A late copy of a finished purge would have reached partitions that were added since, which have no record of it. So the catalog
records the span of a purge.

## Shrinking

A numbered follow-up cannot be redirected, and may arrive at a retired partition at any time. Letting that partition relay it again would
leave data outside the span, where nothing resumes it after a crash. Instead the partition asks the catalog to include it again. The
same step creates a deleted queue again, so 100,000 deleted queues have a span of 0 and cost nothing.

## Matching

| Option | Messages | Verdict |
|---|---|---|
| Idle partitions poll their siblings | Square of the partitions: 14,008 open polls at 30 servers | Replaced |
| Partitions report to a coordinator | Linear | Each partition needs its own retry loop, and the coordinator another way to announce a count |
| **The coordinator long-polls the partitions**, stating the load that it assumes | Linear, and none while the assumption holds | Chosen |

Moving consumers only towards a backlog keeps every partition at the edge of having none, so idle consumers are also evened out.
Without any idle consumer, a few busy ones move towards the longest delay.

Messages are matched when a commit is prepared, not when they arrive. No reply leaves earlier than that commit anyway, and a
`complete` with `next` then finds the tasks of the whole interval: 0.58 separate dequeues a cycle remain, against 1.29 in `objects`.

## On the virtual clock

`JobCycleModel`: 8,000 cycles/s on an unused queue, `s3-standard` with the peak's faults, payloads up to 20 KB, seconds 20 to 30.

| Run | Partitions | Cycle p50 / p99, ms | Delivery p99 | Commands a cycle | KB written | $ per million |
|---|--:|---|--:|--:|--:|--:|
| `packed`, 30,000 workers | 64 | 202 / 408 | 572 | 5.66 | 33.6 | 0.82 |
| `packed`, 19,400 workers | 64 | 208 / 484 | 576 | 5.71 | 33.7 | 0.82 |
| `objects`, 30,000 workers | 11 | 267 / 495 | 763 | 7.54 | 19.2 | 12.00 |

The first ten seconds, in which the queue grows, had a p99 of 471 and 457 ms.

I had meant to try the matching before fixing the format. It stores nothing but the count and the span, so the format could go first.

## Follow-ups

With 64 sources, a relay after each commit would be two commands a cycle (calculated). Keeping all follow-ups in their shard would make
the nine consumers of the smallest queue visit 64 partitions, and a visit is a client's call. A source now relays to each root at most every 300 ms.

## What 100,000 seeds found

Five of the first 100,100 failed, none with a wrong answer.

- Three queues did not drain. A run that could not be read was put in the delayed lane for a second of wall time, on a server whose clock was days ahead.
  It now goes to the end of the retried lane, and a monotonic timer pauses it.
- Two left orphans: the output of a merge that was still running. With tiny segments a merge page was 64 bytes, so each block was read dozens of times.
  Both seeds passed when I gave a copy of the audit ten times the cleanup intervals, which showed that it was slow and not stuck. A page is now at least a block.

## `next` took tasks from idle workers

In `objects`, `complete` had a p50 of 133 ms but a p90 of 406. A `next` went to the front of the waiters, and for the millisecond until its wait ended, any
new task was given to it, although 11,000 workers were idle. The completion's reply then waited for an item, a key and a partition write. Only a `next`
that shares its call's commit goes first now. The p90 fell to 146 ms, and the cycle from 457 / 900 to 377 / 713 ms, for 0.45 more calls a cycle (one run each).

## The next 100,000 seeds

Two failed. One was a slow merge again, so a page is now eight blocks. In the other a follow-up was stored in partition 2 and never delivered. The queue had just
grown when its only server stopped, and partition 0 had not committed the new entry. After the restart, relay replies put its old entry into every loop's cache,
so nobody asked the catalog, and no coordinator ran. A partition that has messages now makes partition 0 commit its entry.

The independent audit found a dead letter after one visible delivery of two allowed. Probably a server had repeated a dequeue whose 150 ms of visibility had
ended, and the replay was an empty success. Such a first attempt now ends as `OUTCOME_UNKNOWN`. I did not reproduce the case.

With those fixes, seeds 0 to 100,099 pass (6b76202). **One failure is open.** At 1ffe288, whose timing differs, seed 15832 exceeds the event limit. Thousands of
`await_release` polls for one key are open, and each is forwarded again every 20 ms while two views disagree. They probably come from discarded loads of one shard,
which do not cancel their polls.
