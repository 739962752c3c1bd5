# Held keys stopped a queue at a count that 0.5.0 served

- Date: 2027-01-10

**Found by** a model that tested [the bound on blocked keys](repeated-keys-make-root-unloadable.md) on real servers. On a heap of 256 MiB, another queue's tasks held 7,000 keys, and a free key's task followed three tasks of each.
Every dequeue got `OVERLOADED` until the keys were released. 0.5.0 delivered the task at once.

**Cause.** Each held key kept its open subqueues and its poll, 4 KB in each partition with its tasks, and these filled the queue's share. Only its row of 700 bytes is needed, but only a load left keys in that state.

**Fix.** A queue beyond its share, on a server that is not full, defers watched keys until it is within half of it, or a partition has three deferred keys for each watched one. Dequeues and the periodic maintenance do so.
Checked keys that are still held return to that state from half of the share, and no longer only on a full server. Each interval of 2 s checks a fifteenth of the deferred keys, so a release is noticed at any count.

**Failed attempt.** The first version deferred at most half of the keys, only in a dequeue, and only down to the share. It passed at 7,000 keys in `packed`, but not in `objects`, nor at 8,500.
I had assumed one partition. The queue had several, and by reading, one without ready tasks never freed anything.

**Test.** `BlockedKeyMemoryTest.heldKeysBeyondTheShareOfTheirQueueDelayNoFreeKey` failed before, in both layouts. Real servers pass at 7,000 keys in both layouts, and at 8,500 in `packed`, in one run each.

**Cost.** Nothing within the share. Beyond it, a deferred key's release is noticed after about 30 s at most, by calculation, and each such key costs one query in that time. A dequeue that finds nothing gets `UNAVAILABLE` meanwhile.

**Still open.** The rows are resident, so enough held keys still stop the queue, as in 0.5.0. Paging them needs a new stored format. `heldKeysWhoseRowsExceedTheShareOfTheirQueueDelayNoFreeKey` is expected to fail.
