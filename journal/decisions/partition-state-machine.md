# The partition as one state machine

- Date: 2027-01-10
- Summary: Deliveries are mutable rows of one table with checked transitions, and rules append effects to a buffer. That made the code easier to check, but not shorter, and saved little CPU time.
- Supersedes: overlapping-next.md (how a `next` reaches the partition)

## Problem

A delivery's state was implicit. It followed from which of these had its sequence number: the table's entry, the returned messages, the open claims, the retained leases, the unsent
ranges, the batch sequences and a map of ready times. Two counters stood for prefetched and delayed tasks. A blocked key was in up to seven collections.

Thirty of the queue's 58 classes replied or sent commands directly, so a callback could enter a class in the middle of its own change. Three places deferred a reply to a new task for
that reason. Each background job had its own flag, and `PartitionMachine` listed the jobs by hand in four methods.

## What the profile allowed

async-profiler on a quarter of the fleet: two servers of 2 cores, 2,000 cycles/s, 7,500 TLS connections, 16 shards. One run each, on a machine that ran builds too, so these are shares and not times.

| Share of the servers' samples | `packed`, before the table | `objects`, after it |
|---|--:|--:|
| In `queue` itself, with the libraries that it calls | 8.9% | 4.2% |
| In `key` itself | 0.9% | 0.7% |
| In `queue`, `task` and `key`, with the table and the store reads under them | 19.0% | 9.7% |

In `packed` those three packages also caused 29% of the allocation. No method of theirs had more than 0.6% by itself. So no representation of deliveries and leases could give the
25 to 35% that a flat path was expected to give: most of that is in the frontend, the transports and the commits.

## The representation

A throwaway benchmark ran the state changes of one cycle (acquire, claim, complete, and half a dequeue and ack) with 30,000 tasks in flight. It is the commit "Prototype three representations of a
cycle's state". Three rounds, with warm caches:

| Option | µs a cycle | Bytes allocated | Verdict |
|---|--:|--:|---|
| Protobuf entries, rebuilt and looked up at each step | 5.70, 5.78, 7.17 | 6,718 | Before |
| Mutable rows, built into an entry once | 3.88, 3.60, 3.72 | 3,467 | Chosen for deliveries |
| Mutable rows, encoded by hand | 2.68, 2.42, 2.55 | 641 | Rejected. It saves 1.2 µs of about 840, for a second codec of a stored format |

Leases are still entries that `KeyRules` rebuilds. A key changes about once in each commit anyway, and the whole package takes under 1%.

## The design

| Part | Decision | Why not otherwise |
|---|---|---|
| `DeliveryTable` | `setState` is the only transition. It maintains the counts and the ready queues, cancels the state's timer, and abandons a lease that the next state cannot hold | Each of those was a call that every path had to remember |
| A row's content | Stays in the root's table, behind a handle | A flush or an evacuation moves payloads, so a copy would reference a deleted object |
| When a row is encoded | After its waiter's turn, and otherwise before the commit | Only at the commit was the first plan. But the space map must count a payload in the task that takes it, and the memory of one waiter's rows must count for the next waiter's admission |
| Effects | Replies and commands wait in a queue of the root's scope until the outermost task ends | Records of effects that a switch interprets would allocate as much as closures, and repeat each signature |
| Timers and reads | Start at once | They are invisible outside, and callers need the handle |
| A key in the same root | Gets the acquisition as a buffered message, which the runtime applies before it builds the commit | The rules see only whether a grant is durable already. A durable one is worth keeping, and needs a probe |
| `next` across roots | Travels in the completion, and then in the result transfer. Without its reply, the frontend sends it by itself | The partition held such calls, with a timer and a map, and the frontend had four modes |
| `BackgroundJob` | Registers itself, and derives from the stored state whether it has work | A list by hand loses work at eviction when a job is missing from it |

A dispatch used to retry a waiter at once when its local key was held. With buffered messages it would have waited for the next commit, so the dispatch now appends its own continuation behind each
acquisition.

A poll's cancellation must drop its callback at once, although the message that ends the wait is buffered. Otherwise a reply that is already in the buffer reaches a key in its next state.

A frontend of 0.4.0 still sends a `next` beside its completion. It is refused as early, and repeated after the completion, which costs a write's latency during a rolling upgrade.

## Results

The table's own effect, in the job cycle's model: `packed`, 2,000 cycles/s, 16 shards, 40 simulated seconds, its commit and that commit's parent alternately. The machine was overloaded, so the last
column divides by the samples of the unchanged code in the same run. The runs include the time before compilation.

| Build | CPU seconds in `queue`, `task` and `key`, with what they call | As a fraction of the rest |
|---|--:|--:|
| Before the table | 5.03, 5.44, 5.52 | 0.470, 0.489, 0.490 |
| With the table | 4.97, 5.39, 4.55 | 0.467, 0.474, 0.465 |

That is about 3% of these packages' time, so about 0.6% of a cycle, and the ranges overlap. It agrees with the prototype's 2 µs. In the model's last 5 s, the cycle's p50 went from 368 to 364 ms, and its p99 from
625 to 706 ms, on one seed. The other steps were not timed by themselves. The `next` in a result transfer saves one command for each such completion, but the fleet has idle workers, whose receipts skip the `next`.

The design review expected about 3,500 lines fewer. The changes added about 950:

| Step | Lines in `core` |
|---|--:|
| Views, effects and jobs | +681 |
| States of busy keys; `EmptyDequeues` and `PartitionAdministration` | +305 |
| The table and the one pipeline | −47 |
| `next` with the result | −48 |

The estimate assumed that mechanisms overlapped. Most of the lines are instead separate policies, each with its own test: priorities with credits, look-ahead over held keys, quotas, the proof of an
empty queue, and the conversion of old ordered queues. A table removes their bookkeeping, and not them.

## Not done

- The three ways to direct consumers still decide separately, though all end in `DequeueResponder.redirectCall`. An empty reply is still found by polling every 20 ms.
- An enqueue and a relay still interleave their loads and checks through callbacks, instead of one load and one apply.
- `PagedScan` serves three cleanup jobs. The scans that serve a call or read payloads keep their own loops.
- The largest remaining cost that these packages cause is the number of relays, about 0.6 a cycle in `packed`, each with about eight messages. Combining those of one loop would need a receiver that accepts several sources at once.
