# Follow-ups in bundles, and relays for each loop

- Date: 2027-01-10
- Summary: A commit's follow-ups share one row, and a loop sends one command to each shard. With the changes to the table, a `packed` cycle takes 6 to 7% less CPU time, and these layers 18% less; the aim was half of them.

## Problem

In a profile of the whole fleet in `packed`, the rules, the runtime and the table had 29% of the samples in their own code, and no method over 1.4%. The largest group was the way of a follow-up.
A shard commits about four completions at a time, whose 16 follow-ups name about 11 queues. Each queue got a row of its own: about 2.7 rows a cycle, each put into two hash maps, encoded, looked up five times, and
removed 400 ms later. Each shard also sent its own relay to each destination, 0.6 commands a cycle. Both numbers grow with the shard count.

## Options

| Option | Result |
|---|---|
| **One row for the parts of a commit** (`OutgoingRows`) | Chosen. 0.22 rows a cycle. Its payload is still one list of batches, and each part has a length and a checksum, so a pure function gives the old rows. Backups call that, and the search for task keys is unchanged |
| **One command for each loop and shard** (`RelayLinks`) | Chosen. Each source keeps its numbers and its mark, so nothing is stored in a new way, and a root can move at any time. A failure is shared once, since a retry travels alone |
| Store the completions' bytes unparsed, and route them when they are sent | Not built. A part's destination must be the same after a reload, and it depends on the catalog and the topology |
| The same, with a second commit that stores the routed rows | Not built. It writes every follow-up a third time |
| Keep messages for the `next` of acknowledgements | Reverted; see below |

A bundle lives until its last part is confirmed, so a stalled destination would keep everybody's payloads. The first version split every bundle after 3 s, and at each load. That gave an overloaded server ten times
the rows, so a bundle is now split only once half of it is confirmed. The memory for those rows is reserved from the start.

The interval of a link was first 10 ms for each busy link of the loop. With 16 shards that shortened it to about 130 ms, and the model's acknowledgements rose from 0.47 to 0.62 a cycle. It is now 30 ms for each.

## Changes to the table and the runtime

| Commit | Why |
|---|---|
| "Sort a tree's inline rows only for a scan" | The `TreeMap` was 0.6% of the fleet's samples |
| "Leave short-lived rows in the checkpoint, instead of flushing them" | A lease lasts about as long as the time between two checkpoints |
| "Spare each call three hash lookups and a size computation" | 1.2% of the samples together |
| "Read no further ahead than the block cache holds" | A drain with a cache of ten blocks took 2,639 to 3,140 reads in five schedules, and now 1,816 to 2,551 |

## Results

The job cycle's model with the fleet's shape (`--enqueue-batch 1000`, 8,000 cycles/s, the log). The three builds ran at the same time on a busy machine, once. The time is that of the model's thread, with its clients and store.

| Build | Commands a cycle | Forwards | Follow-up dequeues | µs a cycle |
|---|--:|--:|--:|--:|
| Before | 4.74 | 1.57 | 0.20 | 318 |
| Bundles and links | 4.24 | 1.18 | 0.25 | 277 |
| And the first three changes to the table | 4.25 | 1.18 | 0.26 | 251 |

With 32 shards on one loop, commands fell from 7.97 to 5.46 a cycle. Larger relays arrive less evenly, so more `next` calls are empty, which costs back a part of the gain.

Real servers, side by side on 7 cores each, with the cores swapped in the second round: two servers of 2 cores, 21 shards, 10,000 TLS connections, 2,640 cycles/s. The time is that of 25 s of async-profiler's samples, without the compilers.

| | Before (3fdb8681) | After (ea47a399) |
|---|---|---|
| µs a cycle | 564, 544 | 531, 504 |
| Of those, in the rules, the runtime and the table | 180, 174 | 146, 144 |
| Commands a cycle | 3.97, 3.96 | 3.62, 3.67 |
| Calls a cycle | 2.98, 2.98 | 3.00, 3.04 |

In `objects`, one such pair at 2,000 cycles/s gave 914 and 901 µs, of which 232 and 208 in these layers. Its relays were already few, and its commands stayed at 5.9.
The model's 21% overstates the gain, because it has no sockets. Only the first two steps were timed by themselves, and only in the model.

## A second round

"Encode a row without copying its payload", "Compute no fingerprint of a delta" and "Remove three searches from the path of a task" followed a profile of two saturated servers, in which these layers had 35%.
Encoding rows and roots fell from 4.0% to 3.5% of the samples, and the rows' arrays, 6.7% of the allocation, left its largest sources. **The whole cycle showed no gain:** 522 and 547 µs, on a later
build with other changes, and not side by side. The searches were not measured again at saturation.

## Keeping messages for `next`

Idle consumers take each relay's messages at once, so about half of the acknowledgements get an empty `next`, and their consumers make a second call. "Try keeping messages for the next of acknowledgements"
kept up to 200 ms of plain messages from idle consumers while such acknowledgements were frequent. It was reverted.

| | Without | With |
|---|---|---|
| Model: follow-up dequeues; acknowledgements a cycle | 0.29; 0.51 | 0.06; 0.44 |
| Model: delivery p50, ms | 299 | 369 |
| Servers: calls a cycle | 2.95, 3.04 | 2.57, 2.78 |
| Servers: KB written a cycle | 23.7, 23.4 | 28.9, 27.5 |
| Servers: µs a cycle | 522, 547 | 549, 556 |

Other load disturbed the first pair. I had expected 3% less time. But a kept message must be committed in a batch before its delivery is, and a batch's remainder is written again, which costs as much as the call.
An acknowledgement with `wait_ms` saves the same call without those bytes. The libraries' workers use it; the bench's consumers [do not](fewer-calls.md).

## What stands in the way

These layers still have 28% of the samples, about 150 µs. No class has over 2.1%, and no method over 1.1%.

| Part | Share |
|---|--:|
| Encoding rows, deltas and entries: each byte is copied twice, checksummed three times and fingerprinted once | 4.5% |
| The trees, flushes and the space map | 5% |
| The outbox, relays and the inbox | 3% |
| Deliveries, waiters, batches and receipts | 5.5% |
| Key rules, request records and calls | 4% |

Encoding each delta directly in its entry would save about 0.5%, and shorter receipts about 0.6%; both are estimates from the profile. Halving the rest needs fewer writes of each payload: a follow-up is in two logs, and a state in a log and a segment.

## What could not be deleted

| Candidate | Why it stays |
|---|---|
| `FreshSubqueueConverter`, `KeyLocks` | Buckets of 0.4.0 can hold a conversion or locks. `KeyLockMemoryTest` checks that no backlog becomes locks |
| `ClaimBarrier` | Without it, each empty reply during a key's acquisition would need `has_withheld_messages`, and clients would repeat their polls |
| The wait of lower priorities for a key's check | It is no longer promised, but it is documented, and keeps the order in the usual case |
