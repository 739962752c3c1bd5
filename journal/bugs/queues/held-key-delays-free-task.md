# The tasks of a held key delayed the task of a free key

- Date: 2027-01-10

**Found by** a model that tested [the bound on blocked keys](repeated-keys-make-root-unloadable.md) on real servers. 200 keys with 100 tasks each had been released. Then 10,000 tasks of a held key were enqueued, and one of a free key.
It was not among the next 3,000 deliveries. In 0.5.0 it was the fourth, so no release has this bug.

**Cause.** The unblocked keys got two turns for each task that joined a key's subqueue, and the subqueues got none meanwhile. That included the tasks of held keys, which those turns do not remove, and had no limit for one key.

**Fix.** A key's new tasks are charged when the partition's own task of that key ends, and not at all if the key was held meanwhile. `TurnDebts` counts only as many of one key's tasks as there are unblocked keys.
By reasoning, a backlog with `k` tasks for each key then opens about `k / 2` keys, and has no more than its size divided by `k`.

**Rejected.** A fixed debt for each new key. The keys take turns, so a key with five tasks needs four of them before its memory is free, and any constant lets some backlog become resident.

**Test.** `BlockedKeyMemoryTest.tasksOfHeldKeysGiveUnblockedKeysNoTurns` and `longSubqueueOfOneKeyGivesUnblockedKeysFewTurns` failed before, in both layouts.
With 200 unblocked keys, two of the three cases passed without the fix: a reply of 100 tasks left fewer than 128, which cancelled the debt. On real servers the free task is the fourth delivery again, in both layouts.

**Cost.** Four bytes for each busy key. If each key of a backlog is held at its first attempt, only the queue's share of the memory bounds its blocked keys.
