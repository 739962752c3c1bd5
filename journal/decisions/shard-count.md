# A shard count that follows the cluster

- Date: 2027-01-10
- Summary: Ranges of keys move between shards under load, by a copy and a short handover, so the count doubles and halves with the loops.

## Problem

A shard runs on one loop, and `init` fixed their count. The default of 64 leaves a third of the loops of 24 servers without a shard, and 84% of those of 100.
Above 32 loops some have two shards and others one. A change took a backup and a restore with all servers stopped.

The [commit log](commit-log.md) made the writes follow the loops. Its entry estimated 2,000 to 2,500 lines for online splits, most of them in the rules of queues.

## Options

| Option | Verdict |
|---|---|
| Keep 64 roots, and steer connections to the loops without one | Not built. Rules, tables and commits take about 0.26 of a cycle's 0.68 ms, so a shard carries at most 3,800 cycles/s. That reaches 24 servers, but not 100, and a third of those would own nothing |
| A default of 512 | Not built. It does nothing for an existing bucket, and every small or idle cluster pays for it |
| A child shares its parent's frozen segments | Not built. It copies nothing, but each layer needs a filter, the space map a recount, and cleanup a count across roots. A merge would be a second protocol |
| Hand over first, and read through to the parent until a copy has ended | Not built. Each load of a key, listing and expiry needs a second path, and all request records move during the pause |
| Relay small ranges of digests, one after another | Not built. No change must be tracked, but each rule must give up its waiters and timers for single keys |
| **Copy, then hand over at a load** | Chosen. One protocol splits and merges, and it works on rows, below the rules |

Three observations made it smaller than the estimate:

- **Partitions need not move.** The rules already serve a task whose key is in another root, and a queue already grows and drains. So message IDs, receipts, relay numbers and marks stay as they are. So do groups.
- **A load is the only tested way to rebuild a root's memory.** A shard's range changes only there. The source commits a marker and is loaded again, and so is the destination. A crash at any point takes the same path.
- **The map can be a guess.** Each shard stores its own range and passes other calls on. No two objects change together, and nothing depends on a fresh read of the map.

| Obstacle | Answer |
|---|---|
| Segments belong to one root | Rows are copied with their inline values. Chunks keep the name of the key's first shard, and the sweep asks the key's present one |
| Request records do not name their key | All are copied, and keep their age. They answer only commands on keys, because a purge has the same record in each partition |
| Two clocks | A lease moves with its remaining time, and the destination's load counts as a change of owner |
| Listings | A reply states its shard's range, and the listing continues until those cover all keys |
| Cleanup of logs, backups and the search for tasks need every shard | The catalog stores a limit that only rises, and the router lets no command reach a shard beyond it |
| Only some roots go back | `recover` ends open moves, and splits a range wherever any shard says so (`RepairRules`) |
| Servers of 0.4.0 | The count waits for feature level 4, whose roots they do not load |
| Libraries of 0.4.0 compute a partition's slot | The number in a hint is chosen so that their formula finds it |

The count doubles below 2 shards a loop, if they average 300 commands a second, and halves above 5. Steps in one direction share one delay.

## Safety

`testing/models/key_move.py` explores one move with two owners of the source, three loads of any old version, and pages that arrive late and repeatedly. It has 61,512 states with one write, and had 799,161 with two. None violates an invariant. Dropping any rule does:

| Without this rule | States until the violation |
|---|--:|
| Commit an attempt's number before its pages | 93,920 |
| Ignore late pages | 37,115 |
| Remove the rows of an earlier attempt | 47,719 |
| List the changed rows in each commit | 18,204 |
| Commit the freeze before the last page | 10,706 |
| Remove rows only after the destination's reply | 14,125 |
| Ignore pages once open | 27,055 |

The model has one row and one move, and the destination's commits are atomic. The random simulation covers the rest: three `packed` seeds in five change the count all the time, which made 3,300 moves in 600 seeds.
It checks at each commit that no key has two shards, and that the destination opens exactly the rows that the source froze. Four planted bugs are caught by seeds up to 206, and six by `ShardCountTest`.

## Measurements

### The pause

On the virtual clock, with `s3-standard`, 160 holders wrote 2 KB without a pause while 8 shards became 16, and 8 again. These are each key's longest call in ms, in four runs, two of them with 20% stale reads:

| | Median key | Worst key |
|---|---|---|
| No change | 143 to 164 | 163 to 189 |
| A key that stays, in a split | 205 to 245 | 290 to 351 |
| A key that stays, in a merge | 165 to 242 | 232 to 420 |
| A key that moves, in a split | 508 to 551 | 625 to 696 |
| A key that moves, in a merge | 537 to 669 | 603 to 734 |

The pause is two loads and four commits in a row. No call failed.

### Real processes

`peak.json --scale 0.125 --shards 8`, so with the fleet's keys for each shard, on three servers of one loop, one run. Two more servers joined for 55 s. The doubling took 34 s.
The wait p99 of each 5 s was 430 to 1,070 ms meanwhile, and up to 1,060 during the halving, against about 450 otherwise. The longest completion took 1.35 s. The final check killed the servers in the middle of the halving.
There was no violation, failed call or lost lease.

`growth.json` ran once on a 32-core virtual machine with much steal time, at 9,000 cycles/s and without the server cache. Three servers of 0.4.0 created the bucket on defaults, and were upgraded. Then 21 more joined and left, all with 4 loops on 24 shared cores.
**It had no violation, but it does not show growth without an outage:**

| Seconds | What happened | Highest wait p99 of a second | Lost leases | Failed calls |
|---|---|--:|--:|--:|
| 20 to 120 | The rolling upgrade | 1.4 s | 0 | 0 |
| 120 to 140 | The cold servers took 16 to 17 cores, and the rate fell to 5,400. No key had moved yet | 12 s | 0 | 0 |
| 140 to 330 | The doubling to 128, while the machine was overloaded and then the servers left | 38 s | 4,272 | 4 |
| 340 to 450 | Three servers with 128 shards: 3.6 to 3.8 commands a cycle | 0.97 s | 0 | 0 |
| 450 to 560 | The halving to 64, in 101 s, at up to 4.9 commands a cycle | 1.2 s | 0 | 0 |

No control ran without the doubling, so its part in the lost leases is unknown. So is the cause of 10 s with 38 commands a cycle. The doubling took 183 s, and the servers had left before a second one.
It had begun while servers were still joining. The rule now ignores servers that warm up, and waits until no further one joins; that has not been measured. Growth to 256 shards still needs a run on separate machines.

The bench and Java library of 0.4.0 ran 800 single tasks a second against new servers while 2 shards became 8, once, with no violation, failed call or lost lease.

### Separate machines

Twelve cold servers of 4 cores ran `peak-small.json` on a default bucket, once at each rate, before the rule waited for joining servers. **The goal is missed there.**

| Cycles/s | 64 to 128 shards | Wait p99 |
|--:|---|---|
| 32,000 | 106 s | |
| 48,000 | Not ended after 170 s | 3 to 5 s. With `--shards 192` on the same machines, 0.5 to 0.65 s |
| 80,000 | Not ended after 150 s | |

One machine had 25% steal time at 48,000, and no run kept 64 shards fixed, so the harm of the unfinished step is not isolated.
The likely cause is that copies restart: a wave takes about 26 s, and one stalled run logged 13 swaps of slots, and 82 views on one server, in three minutes. The counters of started and finished moves were not saved.
Meanwhile the queue already has 128 partitions, so the tasks of every unmoved key cross roots.

I had taken a restart for a rare cost. The next steps are to keep the swaps away from moving shards, to let a copy continue under a new owner, and to send a task to its key's present shard during a step.

### A small cluster

A bucket whose count has never changed stores and sends nothing new, and a command on a key compares two numbers more.

I expected that a lower default would now save the 14% that few roots had gained. It does not, since [relays are combined](follow-up-path.md). One pair of runs, side by side, on three servers of one core at 2,000 cycles/s:

| Shards a loop | CPU ms a cycle | Commands a cycle | Cycle p50 / p99, ms | $ per million |
|---|--:|--:|---|--:|
| 5.3, as the default | 0.656 | 3.75 | 416 / 664 | 0.41 |
| 2 | 0.650 | 3.70 | 427 / 845 | 0.37 |

So the default stays 64.

## What failed

- **I let a `partition_count` above the first shard count mean itself once the bucket had grown.** The API allows any higher count, so a retry across the growth started at another partition, and seed 316 enqueued a message twice.
  Such counts and partitions now have codes of their own (`GrownCounts`, `QueueRoutes.toPublicNumber`). A library of 0.4.0 passes them on, but its single tasks then cost a forward.
- On paper: a redirect back to the call's origin would lose the fact that an attempt may have been applied, so the source passes the call on itself.
- On paper too: a completion that follows its key into its partition's shard would start its `next` although it may be refused. The redirect drops the `next`, and the frontend sends it by itself.

## What remains

[A later change](resharding-under-load.md) removed the stall, and made a copy continue under a new owner.

- A damaged segment stops its shard's move, and with it further changes of the count.
- A backup is refused if the servers stopped within a shard's pause.
- Groups stay in the first shards, and no bucket shrinks below that count.
- Shards that have lost their keys remain. The idle scan writes each about once a minute, and a partition's totals of moved messages keep an element for each.
- At 1,024 shards, a batch of 1,000 tasks becomes about 640 relays (calculated). Producers must then send larger batches, or one for each server.
