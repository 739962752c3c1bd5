# A backlog with several tasks for each key stored a root that no server could load

- Date: 2027-01-10

**Found by** a model that tested real servers under stress. A queue had 120,000 keys with five consecutive tasks each, and the heaps had 256 MiB. After 55,000 to 78,000 tasks every call on the partition
got `OVERLOADED`, also a purge and after a restart. In `packed` that made 1/64 of all states unreadable. With many partitions the same backlog filled every server, and so did tasks of 5,000 held keys in 40 queues, until all exited with `OutOfMemoryError`.

**Cause.** Each key with blocked tasks has a resident row, open subqueues and often a poll.

1. The subqueues and the unblocked keys took equal turns. A turn of a subqueue blocked up to 99 tasks, and a turn of the keys removed one.
2. No tenant was charged for these keys, so the queue counted as small. A full server admitted its dequeues from the reserve, or to free memory, and both took more tasks from the subqueues.
3. A load opened and watched all keys at once, so it needed as much memory as the writer had reached.

**Fix.**

1. From 128 unblocked keys of a priority, those get two turns for each task that joins a key's subqueue. Tasks that block nothing cost nothing, so they keep their turns.
2. `BlockedTasks` charges each key to its queue. While a queue lacks memory, the subqueues get a turn only if the partition has no more blocked keys than it has had since then.
   Unblocked keys therefore no longer overtake higher priorities on a full server, which was a known issue.
3. A load leaves each key `DEFERRED`, with only its row. Keys are opened by priority while the queue is within half of its share, and 128 at any usage. On a full server, held keys return to that state, so they cannot hide a free one.
   Nothing is stored differently.

**Options that I rejected.**

| Option | Why |
|---|---|
| Take nothing from the subqueues while many keys are unblocked | A new task would wait for all tasks of 1,000 keys that were just released |
| Finish a key before starting the next | A key with a million tasks would starve the others |
| Page the keys' rows | It needs a feature level, and a root of 0.5.0 would still have to be loaded to convert it |

**Failed attempts.** The first version took nothing from the subqueues of a queue that lacked memory. High-priority messages then waited for all unblocked low-priority tasks, which `BlockedPriorityTest` showed.
The first test set `partitions` to 1, which is only a minimum; `max_in_flight` keeps a queue in one partition.

**Test.** `BlockedKeyMemoryTest`. Five of its six cases failed before, in both layouts; the sixth guards the fairness. `BlockedPriorityTest.unblockedTasksFollowAHigherPriorityOnAFullServer` was an expected failure.

Real servers of 0.5.0 wrote such a bucket in each layout, with heaps of 256 MiB. On the same heap the fixed servers purged a copy in about a second, drained another, and read all 640 unrelated states.
At first that drain ran at 30 tasks a second for over two minutes in `objects`, because the first task of each key needed a read of its own. Reading the next 128 keys ahead shortened that phase to about half a minute, in one run each.

With heaps of 4,900 MiB, in `packed`, 2 million keys with five tasks each drained completely in one run. It had stopped after 1.19 million tasks before.

Two later fixes refine this one: [the turns](held-key-delays-free-task.md) and [the number of keys](held-keys-stop-queue.md).

**Cost.** A task with its own key pays a few comparisons of integers for each dequeue. A queue can have about 11,000 keys with blocked tasks on a server for each 256 MiB of heap. Beyond that its dequeues get `OVERLOADED`
until some keys are released, and tasks behind them wait. While keys are deferred, `blocked_count` includes their tasks, a listing shows them as both ready and blocked, and a dequeue that finds nothing gets `UNAVAILABLE`.
