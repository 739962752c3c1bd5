# Fairness and resumption, tested on the virtual clock

- Date: 2027-01-08
- Summary: Directed tests of fairness and resumption on the virtual clock, with their figures and the bugs that they found.

## Problem

Random seeds check that everything is delivered in the end, by an audit that acknowledges every message. They cannot see a message
that waits for minutes, or one that starves only while a consumer keeps failing. The rebuilt queues therefore got directed tests:
three servers, default limits, `s3-standard` latencies, both layouts. CPU time is free there, so the figures are what the protocols alone
cause. Each is one run with seed 1.

## Figures

| Case | Result, over both layouts | Test |
|---|---|---|
| Plain poll, 8 partitions, `wait_ms` 0 or 2,000, also after 130 s of idleness | 0 of 30 empty | `FairSchedulingTest` |
| A waiting plain poll, and a message in any of 8 partitions | At most 366 ms after the enqueue's reply | |
| The only consumer is busy in another partition | 0.9 to 1.5 s | |
| A free task behind the tasks of 2,000 held keys | 236 to 723 ms | |
| Behind 1.1 million tasks of one held key (`-DblockedTaskCount=1100000`) | 176 and 182 ms | |
| The same with two alternating keys, which moves each task by itself | 328 and 842 ms | |
| One always-nacked message ahead of 10 others | They alternate: 11 attempts | |
| 20 silent waiters with `waiter_id`, 10 s leases | The live waiter has the key after 10.2 s | |
| 200 tasks/s, 15 minutes of visibility; each server in turn crashes, hands over, or restarts at once | Slowest task 0.6 to 2.5 s from its enqueue; slowest follow-up 0.7 to 1.4 s | `ResumptionTest` |
| Tasks with 60 s of visibility while five servers are added | Back 0.5 to 0.6 s late | |
| An exception in `prepareCommit` | Delivered once, after 0.3 s | |
| Four idle minutes before a flood, and from ten minutes after it | Commits 16 and 16 (`objects`), 268 and 268 (`packed`). All writes 58 and 87, 329 and 353 | `QueueFloodTest` |
| Tasks of 50 other queues beside 40,000 messages/s, with no rate limit in the store | p99 345 ms before, 262 to 286 ms during | |

## Bugs

| Symptom | Cause | Fix |
|---|---|---|
| Of 11 always-nacked tasks of one key, two were delivered in turn and nine never | A retry re-entered the key's lane under its old sequence number, which is the front | A retry goes behind the present tasks. A task that only found its key held keeps its position; otherwise lease waiters could send it back for ever |
| After a restart with less memory, 0 of 1,000 released keys' tasks were delivered in 10 minutes | Blocked keys exceeded the budget, so every dequeue was refused, and only a delivery frees a blocked key | A partition with woken keys delivers one batch at a time above the budget |
| A dequeue behind very many blocked tasks failed at its deadline | It kept trying keys, or waited until the whole backlog had been set aside | It returns empty halfway between the end of its wait and its deadline |
| One delayed message in partition 2 of 64 retired ones raised the idle writes from 96 to 919 in four minutes | The span was reduced wholly or not at all, and each attempt closed every empty partition again | The last partition is tried first, and the span falls to the highest one with messages: 24 commits in place of 16 |

## What remains

- Above twice the memory budget, every request with a record is refused, completions included. Blocked keys of that size need a purge or
  another server.
- A dead letter in the last retired partition keeps the whole span. In `objects` that costs one write a minute for each partition.
- A silent waiter without `waiter_id` cannot be told from a live one, and gets its lease.

## Wrong guess

Idle writes seemed not to return after a flood: 169 against 96. A fifth of the simulated calls omit `first_attempt`, and the empty reply
to such a poll is recorded. Polls that had started together shared those writes, and the flood had spread them out.
