# Rules that did not grow with the cluster

- Date: 2027-01-10
- Summary: Transfers of busy consumers follow the partition count, the pause between searches has a limit, and a slower machine loses weight in a busy cluster too.

## Busy consumers

The coordinator made one transfer every 500 ms, so a pass over 256 partitions took two minutes. It now pairs the longest backlogs with as many different sources.

Virtual clock, 256 partitions, 1,500 tasks a second for workers that finish 1,300; seconds 50 to 60 of one seed:

| Transfers in a tick | Cycles/s | Cycle p50 / p99, s | Commands a cycle |
|---|--:|---|--:|
| One | 1,288 | 5.1 / 17.3 | 8.04 |
| One for 16 partitions | 1,310 | 5.5 / 13.6 | 8.01 |
| **One for 4** | 1,300 | 6.4 / 9.6 | 8.14 |

The median rises because the oldest tasks now go first. With 1% too few workers, the three had a p99 of 2.2, 2.3 and 1.9 s.

## Empty dequeues

A queue's searches paused for 2 ms for each partition, which would be 2 s at 1,024. The pause is now at most 128 ms: more partitions are on more loops, so a loop's cost stays about that of 64.

**The commit in each partition stays.** An empty reply promises that no message was ready, and only a write proves that an owner's copy is the newest. With logs, the partitions of one loop share that write.

## A slower machine

On 12 real servers, one at half speed kept its weight for 110 s at a delay of 1 to 2 s. Two others were at weight 0, which counted as moves in progress and blocked every decrease. The rule also needed most peers below 50 ms of delay, which a busy cluster often exceeds.

- Servers below 3/8 now only keep others from going below that too.
- Peers may have up to 150 ms. I first removed that bound, and two servers then lowered their weights in a general overload, one at a peers' delay of 163 ms.
- A server with 150 ms of delay and under three quarters of its peers' throughput acts after 0.8 s in place of 3 s.

**The gain is not shown.** In the model, a server that became 2.6 times slower fell to 3/8 in the same 2 s with both rules. On 12 real servers at 32,000 cycles/s, the new rule lowered the half-speed server after 7 s; no control ran.

`many-servers.json` ran once with each rule on one machine, before the bound of 150 ms, with a warm-up of 45 s. Both runs were cut off before their reports, and both were still in the cold start's backlog when the fault began.

| Wait p99 of single seconds, s | Old rule | New rule |
|---|---|---|
| The first 10 s | 8 to 20 | 2.5 to 14 |
| One server at half speed | 0.7 to 4.3 | 2.3 to 3.9 |
| The next 20 s | 0.5 to 0.7 | 0.9 to 5.1 |
| One is killed | 0.4 to 1.4 | 0.6 to 1.4 |

So the new rule left the backlog sooner and then did worse. It lowered several equal servers while they were compiling, and those return only after 40 to 80 s. A faster return for a first decrease is the next thing to try.
