# A high-priority task overtook its key's task from before the upgrade

- Date: 2027-01-09

A simulation seed failed with `KEY_ORDER`, and a model reproduced it on real processes. No release had the bug.

**Symptom.** An ordered queue had a task from feature level 2 that was in flight, retried, delayed or dead. At level 3, a `high` task of its key arrived.
Someone else held the key's lease at the first task's next turn, and the `high` task was delivered first.

**Cause.** A task from level 2 is no key head, so the new task became one, and waited in `BlockedTasks` for the earlier task's lock. As the only row there, it entered the lane of its own priority.
The refused earlier task then entered the normal lane.

**Fix.** A head uses the lane of its priority only if no other task has its key's lock. Every earlier task has that lock or is in the key's normal lane, which is sorted by sequence number.

**Cost.** After a failover, such a head counts as `normal` until its row has been read.

**Test.** `UpgradedKeyOrderTest`. Four of its six cases fail without the fix. The blocked and the converted task already kept their order.
