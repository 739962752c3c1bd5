# A task whose nack had succeeded survived a later purge

- Date: 2027-01-09

A model found this as a tester. With one of three servers paused, 8 of 100 tasks were delivered again after their `Nack` and a later `PurgeQueue` had both succeeded.

A task's nack commits on its key, and was answered then. Its result reached the partition later. A purge that came first saw a task in flight and left it. `DeleteQueue`, `DeleteMessages` and `RedriveQueue` could miss it in the same way.

After the key's commit, the frontend now sends the same result to the partition, and answers once that has committed it. The command is the existing hand-over, which has no effect the second time, so it works with servers of 0.3.0 and on a retry.
Holding the reply at the key was considered; a retry after a change of owner would need the same wait again, for a result that may be gone.

A task's nack now takes two commits in sequence, unless its key and its partition share a root. While the partition is unavailable, it ends with `OUTCOME_UNKNOWN`.

A task whose lease expires still counts as in flight until the key's hand-over has arrived. `Release` had [the same bug](released-task-survives-purge.md).

`NackedTaskTest` fails without the fix. It also covers a redrive.
