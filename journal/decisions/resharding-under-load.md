# A change of the shard count that ends under load

- Date: 2027-01-10
- Summary: A copy of keys survives its owner and cannot starve, tasks follow their keys' present shards, and a large cluster grows before its load; 3 to 24 servers and back then lost no lease.

## Problem

On 12 separate servers at 48,000 cycles/s, [a doubling](shard-count.md) had not ended after 170 s, and the wait p99 stayed at 3 to 5 s. I had guessed at restarts of the copy. That was one of four causes.
Each now has a test on the virtual clock that failed before.

| Cause | Before | Change | After |
|---|---|---|---|
| A new owner of the source began its copy again. That run's weights changed every few seconds | 400 keys had not moved after 40 restarts | Each commit stores the scan's position, and a resident row for each key that the destination may lack | They move, and under 1,200 rows are sent for their 800 |
| The scan waited until fewer than 512 copied rows had changed. A busy shard changes more during one page | With 1,500 busy keys, no end in 10 s, without any fault | Each page has 1,024 scanned rows, and up to 3,072 changed ones | The move ends |
| The queue grew first, so the tasks of unmoved keys crossed roots | 72% of the tasks were in their key's root | A task goes where the server's `ShardMap` has its key | Over 85% |
| A new cluster grew only once it was busy | The step began 35 s into the load | With 8 servers the load is no condition. An idle cluster waits 1 s, and moves all shards at once | 4 s on 12 separate servers |

The old run saved no counters, so I do not know each cause's share in it.

A page now follows a commit, which is what lets a later owner replace it. Before, a page could carry a request record that the source never committed. I found that by reading, and saw no wrong answer from it.

## Options not built

| Option | Why not |
|---|---|
| Keep swaps and weights away from moving shards | A failover must still move them, and a large shard's copy outlasts any quiet period |
| List the changed keys in the shard's state row | Each commit would rewrite the list, most of all while the destination is slow |
| Go straight to the final count | A move would have several destinations. Two steps under load took 59 s |
| Let `init` choose the count | It does not know the servers, and the count would become the bucket's minimum |
| Grow every idle cluster | Three servers on a workstation with 32 cores would get 256 shards |

## Measurements

`testing/simulation/run model --layout packed --small --servers 6 --cores 1 --shards 8 --rate 4000 --enqueue-batch 200 --doubling-second 40`, one seed, in intervals of 5 s:

| | Step, s | Started moves, of 8 | Tasks in their key's root, lowest | Cores, highest | Wait p99, highest |
|---|--:|--:|--:|--:|--:|
| `--slowdown 3.2`, where the busiest loop has 95%: before | 45 to 50 | 9 | 54% | 5.4 | 1.8 s |
| After | 20 to 25 | 8 | 91% | 5.0 | **3.0 s** |
| `--slowdown 2.2 --pause-interval 6000`: before | 55 to 60 | 10 | 55% | 4.2 | 4.4 s |
| After | 20 to 25 | 8 | 90% | 3.9 | 3.1 s |

The worst interval of the first case got worse: a loop that is already saturated now copies twice as fast. The model's shards are small, and its steps ended before the change too.

On separate machines, one run each, on defaults:

| Run | Result |
|---|---|
| 12 cold servers, 48,000 cycles/s | The count doubled before the load. Wait p99 0.5 s |
| 3 to 24 to 3 servers, 9,000 cycles/s | 64 to 128 shards took 27 s, and 256 another 21 s; the two halvings 50 and 54 s. No violation, failed call or lost lease. Wait p99 0.75 s, and 1.5 s in the worst second |

`ClusterResizingTest` does the second on the virtual clock, with a bucket that begins at the feature level of 0.4.0. No doubling has run on real servers near their capacity since the change.

## The 4,272 lost leases

That run had 24 cold servers with 96 loops on 24 cores of a machine with steal time. The same growth on separate machines lost none.
Three servers with a fixed count lost hundreds within a minute while other work took most of their cores, so a starved machine suffices.
The product added to that load: [joining servers moved the same slots again and again](slot-table-publication.md), and each move restarted a copy. The run was not repeated, so the shares are unknown.

## Safety

`testing/models/key_move.py` has the new protocol, with 157,954 states. Keeping each old version for a later load made 2.3 million, so an owner that loads and waits now stands for that.
Dropping either new rule gives a violation: a commit before each page, and listing a row until its page is confirmed. 500 random seeds passed.

I planted a new owner that ignores the listed rows, and no test caught it. It is no bug: the rows stay listed, and the handover sends them.
