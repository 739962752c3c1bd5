# `ordered_by_key` and `max_in_flight`

- Date: 2027-01-08
- Summary: A queue with `ordered_by_key` or `max_in_flight` has one partition; what that costs.

A queue grows by moving messages between partitions, which neither keeps their order nor knows how many are in flight. With either setting, a queue therefore has one partition. Routing by a hash of the key
would need a barrier at every change of the partition count, and would stop backlogs from spreading.

The cost, from `JobCycleModel --ordered-by-key --rate 5000 --initial-tasks 100000 --rate-factor 0 --enqueue-batch 1000 --seconds 15` on the virtual clock, in the last 5 s of one run each: 5,219 cycles/s in
`packed`, and 4,975 in `objects`. The partition's event loop was 100% busy in both.

## Order

One lane and `BlockedTasks` already kept a key's tasks in order. A task was overtaken only when it left for another lane: as a retry, a delayed task or a dead letter. Now it keeps its key's lock there, in a
resident row, which survives a failover. A dead letter blocks its key, because skipping an update silently is the failure that the setting exists to prevent. The locks may take about a fifth of the memory budget.

The simulation found one bug after the feature had passed 600 seeds. A delayed task that was enqueued under the setting, and read after the setting was removed, kept a lock in memory that had no row. It then
waited for its own lock for ever. `OrderAndLimitTest` has the case.

## The limit while a queue shrinks

A queue can have 64 partitions when the limit is set, and they must drain under it.

| Option | Why not |
|---|---|
| A permit from partition 0 for each delivery | A round trip and stored state for each message, and a permit can leak |
| Only the last partition delivers | One delayed or blocked message there stops the queue |
| Partition 0 gives quotas, in rounds | Chosen |

Partition 0 stores nothing. After a load it grants nothing until every partition has committed a quota of 0 and reported its deliveries. A quota counts from when it is sent, since it can be applied
without a reply. With one partition left, there are no rounds.
