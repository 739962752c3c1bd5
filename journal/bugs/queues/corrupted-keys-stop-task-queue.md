# A few tasks with corrupted keys stopped their queue

- Date: 2027-01-10

A model found it as a tester. Twelve of 640 keys had a root with two damaged bytes, and none of the other 628 tasks ran.

**Cause.** A task whose key fails is returned after a second, and returned messages go before all others. With several such tasks one was always waiting, so each dequeue took one and failed.

**Fix.** If the failure is `DATA_CORRUPTED`, the task moves to its key's subqueue after that second. `BlockedTasks` treats such a key as unreachable, and asks it once a second without a consumer, so the task runs after a repair.
The second stays so that a key which answers that query, but fails each acquisition, causes no busy loop. The dequeue that meets the damage goes on to the next message, and fails only if none is ready.

**Cost.** Later dequeues no longer report the damage. The task is counted and listed as blocked, and can be deleted. The key's owner logs the object's name and counts it as corrupted.

**Not fixed.** A store that fails the read instead, as MinIO does, still stops the queue (`KnownDamageIssuesTest.tasksOfUnreadableKeysLetOtherTasksRun`). The partition then sees only a timeout, as in any failover. Two designs were considered, and neither was built:

| Design | Why not yet |
|---|---|
| Block the task after any failure of its key | An unreachable key does not keep a dequeue from being empty, so an ordinary failover would cause empty replies while tasks are ready. `hasStalledMessages` would have to count such keys |
| Keep the row backing off until a query of its key succeeds | The rows are resident, so an endpoint's outage would take a part of the backlog into memory. They also count as available, which draws consumers from other partitions |

**Test.** `CorruptedKeyTaskTest`, in both layouts, with and without `ordered_by_key`.
