# Acquiring keys ahead of the workers

- Date: 2027-01-08
- Summary: A partition with a backlog acquires keys ahead of its workers.

## Problem

With a backlog, a worker waited about 260 ms between two tasks. With W = 60 ms for a write, that is the completion (1 W), the next key's read and write (1.4 W), and
the claim on a partition that commits continuously (1.5 W).

| Option | Gap | Verdict |
|---|---|---|
| Send `next` together with the completion, and undo it after a refusal | 2.9 W (calculated) | Not built: an undo that fails hides a task and uses its attempt |
| **Acquire the keys of the coming tasks in advance** | 2.5 W | Chosen wherever a key is in another root |
| **Move the task to its key's shard** | 1.5 to 2 W | Chosen in `packed`, where the prefetch then only reads the key's row and state |

The claim cannot be made in advance too, because it commits the request record from which a retry gets the same deliveries. So 2.5 W was the floor in `objects`, until the claim
[overlapped the completion](overlapping-next.md).

| Gap p50 / p99 in ms, virtual clock, one run each | `objects` | `packed` |
|---|---|---|
| Before; 600 workers, 10,000 stored tasks | 256 / 417 | 263 / 490 |
| Keys acquired ahead | 163 / 311 | 182 / 364 |
| Tasks moved to their shards; 300 workers | | 117 / 286 |

## What a prefetched lease must not do

It has no consumer yet, so its TTL is a guess and its owner unknown. It gets the visibility of the newest `next` plus the time for which it may be retained; a consumer with another
visibility supersedes it. The owner follows in a command without a write. Only `next` drives the prefetch, and only from two tasks in about 2 s, so that a program
which dequeues one task does not find other keys held.

The first version missed a revocation: one seed revoked a prefetched lease, and the partition then delivered it as valid. A revocation now asks the partition first.
The independent audit found another: the retention counted from the grant's arrival, so a grant that arrived after its expiry was delivered with an old token and state.
A retained lease with under half of its visibility left is now acquired again.

A `next` on a quiet queue still acquires its key on demand, because released programs expect the second of two tasks from it. After 300 ms it is answered as empty,
and the lease is kept for the dequeue that follows.

## The acquisition window

It applied only while the store throttled, and `OVERLOADED` was taken for a held key. It now always applies, and a failed acquisition keeps its slot for a second.
Its floor is a trade-off. On one saturated virtual core, with four times the tasks that it can serve and two partitions (two seeds):

| Floor for each partition | Cycles/s | Follow-up delay p99, ms |
|--:|---|---|
| 64 | 164, 173 | 1,147, 1,179 |
| 128 | 195, 197 | 1,570, 1,557 |
| **256** | 241, 231 | 2,235, 2,246 |

## On real servers: a miss

`stored-night.json`, shortened to about 600,000 tasks and 15 measured seconds, without preloaded keys, with 30,000 TLS connections on one 32-core machine. Both runs were
stopped in their drain, so these are figures of single seconds, without an audit.

| | Cycles/s | Wait p50, ms | Cores: generators, servers, store |
|---|---|---|---|
| `objects` | 5,200 to 11,700 | 690 to 2,000 | 13, 11, 5.5 |
| `packed` | 12,000 to 12,600 | 410, falling to 330 | 16, 10, 2.5 |

The machine had no idle core, so the wait is queueing for CPU time, not the protocol. In `objects` a cycle took about 1.25 ms of server time, and 12,000 a second on 12 cores allow 1.0.
The profile is flat: dispatching and claiming are 7% of a server's samples. A third of the generators' samples were the client's timer tick.
