# Detecting the end of a group

- Date: 2027-01-08
- Summary: Detecting that a group has no message left, from counts in each partition and rounds of confirmation.

## Problem

A fan-in over one key ran at 5 tasks a second. A group must count 8,000 completions a second in many roots, grow while it runs, and never finish early. That is distributed termination detection.

| Option | Why not |
|---|---|
| One counter that each completion updates | Another commit in every cycle, in one root |
| Deltas sent through the exactly-once relay | Relays from different roots are not ordered. A child's −1 can arrive before its parent's +1, and the sum is then 0 too early. |
| An XOR of message IDs, as in Storm's acker | Probabilistic, and gives no counts to watch |
| A cumulative tally in each partition, and a confirming round | Chosen |

## Design

Each partition with messages of the group is a **member**. Its tally changes in the commit that changes the messages, so counting adds no write. Tallies are cumulative and have a
revision, so a report to the group's **home** can be lost or repeated. A follow-up counts as added in the commit that counts its parent as done, and so it is counted while in transit.

When the reports of a closed group sum to nothing, the home asks every member again. If no revision has changed, all members had those tallies at one instant, and the group ends. The commit
that ends it puts its follow-ups into the home's outbox, from which the existing relay enqueues them exactly once. The same round announces a close or a cancel.

Two races shaped the rest:

- **A partition joins before it stores a message.** Otherwise the home can close and end the group without knowing of a member that has accepted an enqueue.
- **A follow-up into another group takes a hold.** A completion commits on the task's key, where no group can refuse or count it. So the delivery first commits a hold in its own partition's tally of that group.

A purge or a queue's deletion counts as `removed`, and lets the group finish. Holding the group up for ever would leave no remedy, and cancelling it would let one queue's purge stop other queues' tasks.

The home is an existing root: a shard in `packed`, and the catalog in `objects`. A root for each group would need its own mechanism to be loaded after a crash that no client follows.

## From the last completion to the stored follow-up

Virtual clock, 3 servers, 72 combinations of placement and fault time for each cell. The figures are p50 / p90 / maximum in milliseconds, and in parentheses the runs over 2 s. In the first version, a lost
server's home waited for the root scanner's delay of 1 s. Now the new owner loads it at once.

| Fault | `objects`, first version | `objects` | `packed`, first version | `packed` |
|---|---|---|---|---|
| None | 380 / 500 / 500 | | 300 / 500 / 500 | |
| A server is killed | 460 / 1,500 / 1,720 | 420 / 540 / 660 | 380 / 500 / 1,620 | 340 / 500 / 1,000 |
| A host is lost | 500 / 2,100 / 2,240 (8) | 480 / 600 / 2,260 (1) | 400 / 1,200 / 2,200 (6) | 380 / 500 / 1,140 |
| A server is paused | 500 / 2,160 / 2,320 (9) | 500 / 1,220 / 2,140 (1) | 500 / 1,180 / 2,280 (7) | 500 / 1,020 / 1,140 |
| A server loses the store | 500 / 3,380 / 3,500 (26) | 500 / 3,000 / 3,320 (25) | 500 / 3,280 / 3,880 (25) | 500 / 2,840 / 3,300 (25) |

**The goal of 2 s is missed when a server loses the store**, because its roots move only once that is detected.

## One large group

`JobCycleModel --group --enqueue-batch 1000` on the virtual clock, one run each. States and bodies were cut to 50 bytes for these runs, because the model exhausted a 12 GiB heap with its usual sizes.

| Layout | Tasks | Cycles/s in the last 10 s | Last completion to the follow-up's delivery |
|---|--:|--:|--:|
| `packed` | 1,089,000 | 8,003 | 239 ms |
| `objects` | 1,002,000 | 8,013 | 319 ms |

With real servers, a shared machine of 8 cores carried only `wayline bench --workload workloads/peak.json --scale 0.05 --enqueue-batch 50 --warmup 20 --duration 25`, which is 18,000 tasks. One run each:

| Layout | Cycle latency p50 / p99 without `--group` | With it | Follow-up |
|---|---|---|--:|
| `packed` | 294 / 509 ms | 293 / 568 ms | 492 ms |
| `objects` | 345 / 559 ms | 348 / 563 ms | 344 ms |

## Many groups that finish together

Closing 36 groups with 8 MiB of follow-ups each exhausted a 256 MiB heap, and again after each restart. A request's memory limits a task's follow-ups, but nothing limited a group's. Now a
group reserves their size in a pool of the server, until the outbox has relayed them. Groups with at most 1 KiB bypass the pool, so the usual ones never wait.

That was not enough for follow-ups to 10,000 queues in `objects`: the server survived a short test, and ran out of memory within a minute. The outbox relayed to all destinations at once, and now relays to at most 512 queue roots.

## A planted bug that the simulation did not catch

Answering a close or a cancel before its round passed 600 seeds. The round needs one network hop, and the client's next request at least two, so only a delayed round exposes it. A directed test
in `GroupsTest` drops the members' writes, and fails with that bug.
