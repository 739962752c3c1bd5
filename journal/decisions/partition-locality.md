# Keeping tasks, keys and workers on one server

- Date: 2027-01-08
- Summary: A task, its key and its worker stay on one server, so that fewer commands are forwarded.

## Problem

A cycle of the fleet in `objects` sent 3.3 calls and 7.2 commands, and two thirds of the commands were forwarded. Forwards took about 11% of a server's CPU time, and each
adds two ticks of a peer link to the latency.

| For each cycle | Before | Floor |
|---|--:|--:|
| Task dequeues, with those that the coordinator's transfers cause | 1.46 | 1 |
| Empty `next` | 1 | 0 |
| Acquire, complete, hand over | 3 | 3 |
| Renewals; follow-ups' relays, dequeues, acks and their `next` | 2.3 | About 1.1 |
| Forwards | 5.1 | Those of the follow-ups |

A batch stayed whole, so one loop delivered 1,000 tasks in a row, and its partition ran out of idle workers.

## Changes

The virtual clock at a quarter of the peak (`--rate 2000 --slowdown 3 --partition-work 1500 --enqueue-batch 250`), seconds 15 to 20, one seed. Each row leaves out one change.
The queue ended with 8 to 13 partitions, which by itself moves the p50 by 30 ms.

| Build | Task dequeues | Commands | Forwards | Writes | Cycle p50 / p99, ms |
|---|--:|--:|--:|--:|---|
| All changes | 1.00 | 6.49 | 2.03 | 2.72 | 401 / 693 |
| Batches stay whole | 1.60 | 7.47 | 4.63 | 2.82 | 459 / 743 |
| They are split by key, not by the key's server | 1.00 | 6.27 | 3.65 | 2.64 | 434 / 679 |
| Idle workers go to any partition | 1.08 | 6.41 | 2.87 | 2.65 | 423 / 787 |
| `next` is [not skipped](overlapping-next.md) | 1.00 | 7.26 | 2.06 | 2.62 | 432 / 697 |
| Relays are not aligned | 1.01 | 6.52 | 2.00 | 2.98 | 392 / 686 |
| No change (seconds 10 to 15) | 1.46 | 7.74 | 5.11 | 2.91 | 427 / 714 |

**Splitting** had [lost before](spreading-backlogs.md), by 130 ms. The cause was the item that each destination wrote. Moved tasks now stay inline, and the split's commit replaces the redirect's.
It costs 3.5 KB more writes a task: enqueuing 61,000 tasks/s took 3.3 cores, against 1.3 for 48,000 at the same age of the servers.

**Idle workers** stay on their partition's server, and one in four goes to the server that it calls. Sending all there would be quicker, but after a failover one server has no clients,
and its partitions would lose every worker in each cycle. At one in four, that costs 0.08 transfers a cycle (calculated). Workers of a backlog never become idle, so they keep the server that they had.

**Relays** to a partition that is its own root now leave at the same phase of the cluster time. It then writes one item in 300 ms where it wrote five. The delivery p50 fell from 509 to 478 ms.

## Single tasks

A single task's first partition may depend only on its request, so no server can choose it by the present owners. A client can, if it pins the choice.

| Option | Verdict |
|---|---|
| Move single tasks too | A commit more of latency, and about the CPU time that it saves |
| Place keys by the partitions' hash | Changes every request's first partition across an upgrade |
| The client names a `partition`, and adds it to the request ID | A library that does not know the suffix would repeat the ID at another partition |
| **The client states a higher `partition_count`,** under which the key's hash selects a partition on its server | Chosen. Every library pins the count, and every server honours it |

For 12 partitions on three servers, about 12 of the counts up to 256 fit. Only a client that [routes](owner-routing.md) has the table, so Python does not do this.

## On real servers

`fleet.json` in `objects` for 30 s, without a preload or a start-up cache, one run each. The builds also differ by other changes.

| Build | Calls | Commands | CPU a cycle, ms | $ per million | Cycle p50 / p99, ms |
|---|--:|--:|--:|--:|---|
| Before | 3.31 | 7.17 | 1.07 | 12.70 | 599 / 1,113 |
| After | 3.01 | 5.93 | 1.08 | 12.28 | 568 / 2,204 |

The counts fell, but **the row still fails, and the runs show no gain in CPU time.** The store's CPU time suggests that the host was about 17% slower in the second run. There the cold start's backlog
reached into the window; in the later seconds the wait p99 was 625 to 834 ms.

The next step is the relay of moved tasks, which has one request in flight. A second should save 50 to 100 ms of the cycle (calculated).
