# A move of keys broke the order of their waiters

- Date: 2027-01-10
- Summary: After a load by which keys leave or arrive, a shard collects the waiters' calls for 500 ms before it grants a key to one.

A model, as tester, found it on a real server: during a doubling, 1 to 95 of 480 waiters with open calls were overtaken.

**Cause.** Both shards of a move are loaded again, which discards their queues of waiters. The calls return in the order in which they were sent, not that of their `waiter_id`s, and a free key went to the first.
A call whose wait had ended during the move was refused without a position, so its waiter was unknown until its next call.

**Fix.** Until 500 ms after the first commit of such a load, every acquisition with a wait joins its key's queue, and a free key with waiters stays reserved (`KeyMachine.awaitMovedWaiters`).

**Cost.** In that time, an acquisition with `wait_ms` waits even for a free key, on both shards. One without a wait, or a task, waits only if the key has waiters.

**Not done.** Other loads get no such time, because the first call on each idle root would pay for it. After a failover, a waiter whose call has not reached the new owner is skipped, as the guarantees' limits say of one that is reconnecting.

**Test.** `MovedWaitersTest`, of whose 6 cases 3 failed before.
