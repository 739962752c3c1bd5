# With `max_in_flight`, a short dequeue was empty while nothing was in flight

- Date: 2027-01-09

A model that tested real servers set `max_in_flight=1` on a backlog in 8 partitions. While it drained 24 messages one by one, 14 dequeues were empty.

A partition reported to the search only the messages within its present quota, so one that awaited its quota looked empty. It now also reports the messages beyond its quota, and
its deliveries. If there are such messages and the queue is below its limit, the dequeue waits and searches again. Near its deadline it gets `UNAVAILABLE`.

The two counts travel as `blocked_count` and `in_flight_count`, and 0.3.0 already subtracts the former from `ready_count`, so the upgrade needs no feature level.
The cost is that such a dequeue outlasts its `wait_ms` by a round or two of quotas, 250 ms each.

`EmptyDequeueTest.waitsForTheQuotaOfARetiredPartition` shows it, and also that a queue at its limit still answers as empty.
