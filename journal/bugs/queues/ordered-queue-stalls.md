# An ordered queue stalled, miscounted delayed tasks and dropped priorities

- Date: 2027-01-09

Models found this by reading and in the audit, and reproduced it in the simulation. With `ordered_by_key`:

- a ready task waited behind about 33,000 delayed keys for each GiB of heap, or behind one damaged task of another key;
- a delayed task counted as ready until a dequeue reached it;
- every task's priority became `normal`.

**Cause.** All tasks entered one lane, and only a dequeue looked at their keys. The order of that lane was all that kept a key's tasks in order, so nothing could overtake in it.
A task that left it for another lane kept a lock in memory, and those had to be limited.

**Fix.** `KeySequencer` decides at the enqueue. A paged row for each key names its first task, which goes to the ordinary lanes with its own priority and delay. The key's later tasks wait in paged rows, and the next one
follows when the first is done or removed. Each task has its own row with its key, so a damaged body stops only that key. Nothing stays in memory for a key.

**Rejected.** An index of all tasks by key, which a dequeue would consult, costs a range scan for each delivery, and the deletion of a damaged run could not find its index rows.
A lookup inside the enqueue would have to be atomic with a relay's other partitions and its high-water mark, so new tasks pass through a lane instead.

**Cost.** A row for each task instead of one for each run, a row for each key with tasks, and a lookup when a task arrives and when it ends.
One run each of the model in [order-and-limit.md](../../decisions/order-and-limit.md) gave 5,898 cycles/s in `packed` and 4,908 in `objects`, against 5,219 and 4,975 there. The added CPU time was not measured on real servers.

The new rows need feature level 3. A backlog from before that, or from before the setting, is [converted in the background](ordered-backlog-keeps-old-order.md).

**Tests.** `KeySequencerTest`, whose first four tests fail without the fix. The audit checks priorities in ordered queues again.
