# A key expired under its waiting task

- Date: 2027-01-09

The design of [key expiry](../../decisions/key-expiry.md) left this open, and a model that checked release 0.3.0 showed it on real servers: with a retention of 3 s, a task that
had saved a checkpoint and waited 25 s for its retry was delivered without a state. The checker excused every absent state once a retention had passed, so the simulation never reported it.

A key does not know of its tasks, and telling it would add a write to each enqueue. The pass now asks instead.

## Finding the tasks

Each root that can hold a task keeps, for about a minute after a query, the set of its tasks' key hashes (`TaskKeyScan`). It reads its lanes, deliveries, outbox, task results
and groups' follow-ups once, and observes every later row. Scanning for each batch of 128 keys would have read each backlog thousands of times in a large pass.
A Bloom filter was considered, but small ones have too many false matches across hundreds of roots, and each would delay a key by a retention.

Asking each root once is not enough, because a follow-up can pass from a root that has not answered to one that has. Since a set never drops a key, two rounds that
get their answers from the same sets cover one instant. If a set has changed, the search runs four confirmed rounds: a task that a round misses has changed its root
during that round, and it does so at most three times. In `objects` no list has the key roots with task results, so each partition asks the keys of its deliveries.

## An enqueue between the answer and the removal

Holding such an enqueue back would need stored state in every partition, also in those that do not exist yet. Instead the key's root marks the key before the confirmed round, and lets
no client see it from then on (`ExpiryMarks`). The removal thus counts as having happened at the mark, before every enqueue that the search can have missed.
A read waits up to 2 s for the decision and otherwise ends the mark; ending it at once would keep a key that is polled for ever. The mark needs no write, because
another server can show the key only by a commit, which discards it.

## Cost

- A search writes each shard or partition root once, or up to four times, and in `objects` also the key root of each task in flight. It reads every backlog, plain messages included.
- A due key gets three commands in place of one. A read of it can wait up to 2 s.
- A key that was kept for a task is visited again only after a retention.
- Nothing expires while any such root, or a run of messages in it, is unavailable or damaged, or while a root's set does not fit in memory. The server logs that.
- A key that is read more often than a confirmed round takes does not expire if that round takes over 2 s.
- Upgraded servers remove no key before feature level 3.

## Tests

`WaitingTaskExpiryTest` has a task in each state and place, and enqueues that race with a pass. The checker now accepts a delivery without a state only if the key can have expired
before the task's enqueue was confirmed. The planted bug `expiry-ignores-tasks` fails seed 1 with that. The simulation's audit used to wait for every key to expire while its queues were full.
It now waits there for the keys that never had a task, and for all keys once the queues are drained.
