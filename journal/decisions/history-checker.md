# The history checker

- Date: 2027-01-08
- Summary: How the checker judges the promises from the clients' records alone, at the peak's rate.

## Problem

The load generator and the simulation need one judge of P1 to P6 that trusts nothing but the clients' records. At peak
that is 144,000 facts a second for an hour, from several processes, and a single false alarm makes it useless.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| A general linearizability search | Exponential in the number of unknown outcomes, and a lease's validity is a statement about real time, not about an order |
| Replay sends and responses in time order | Needs one sorted stream, so every process waits for the slowest, and an event that is missing is indistinguishable from one that is late |
| Judge each event after a fixed delay | A frozen worker or server makes any delay too short: a false positive |
| **Judge each event when a watermark passes it** | Chosen |

Each call becomes events about one key or one message, so histories shard freely. A recorder knows its open attempts, and
its watermark is the earliest of their send times. Once the minimum over all recorders has passed an event's receive time,
everything that can have caused it is known, and a missing cause is a violation. Tokens, attempts and versions give the
order that a search would have to guess. Clock error widens each call's interval, which can only hide a violation.

- **Memory.** Events are stored serialized, one byte array for each subject. A pass keeps the newest lease and version and
  the unknown writes that can still land. A finished message is dropped altogether: a later delivery then has no enqueue,
  which is reported anyway, so no set of finished IDs is needed.
- **Retries** are compared in the recorder, which holds a request's first final result for as long as the client can retry.
- **An unknown `complete`** has effects in several shards. Each reports "happened" or "did not happen" for the request, and
  the merge of the reports looks for both. Unknown outcomes that no retry settles are rare, so this needs no traffic between shards.
- **Failed acquisitions produce no event.** 3,000 pollers would dominate the history and prove nothing.

## Numbers

`CheckerBenchmark 3600`, one thread for generating, recording and checking, watermark 30 s behind, serial collector, on a
machine whose load average rose from 10 to 390 during the run:

| Virtual time | Events/s so far | Retained events |
|---|---|---|
| 300 s | 337,000 | 211 MiB |
| 900 s | 328,000 | 236 MiB |
| 1,800 s | 316,000 | 239 MiB |
| 3,600 s | 284,000 | 239 MiB |

The heap after the last two full collections was 729 and 837 MiB. The thread spent 1,523 s of CPU on 518 million events.

## What went wrong

Dropping history is where false positives come from, so the simulation runs two checkers on every seed: one advances after
each response, the other sees everything at the end. That found one, in 1% of the seeds. A stalled worker sent `complete`
for a task that was long finished and dropped, and never got an answer. The lone unknown ack was taken as the only
explanation for the task's absence, so its undelivered follow-ups counted as a partial completion. An ack now counts only
if the history has a delivery (`acceptsUnknownCompleteOfFinishedTask`).
