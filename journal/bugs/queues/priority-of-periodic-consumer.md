# A consumer that paused between dequeues missed the high priority

- Date: 2027-01-09

A model that tested real servers ran one consumer that was idle for 2 s after each acknowledgement. It got 3 `high` messages in 20, while 100 waited in another partition.

The coordinator ordered transfers only while some partition had a dequeue or a delivery in the last 500 ms, and an order expired 750 ms after its arrival. So each dequeue found none.
Now the coordinator also gives orders when it sees no consumer, and the 750 ms count from the first dequeue that meets an order. It still stops ticking then, so an unused backlog costs nothing.

The cost is that an order can be outdated, and then sends the dequeues of 750 ms to a partition that has no such priority any more. Orders are not stored, so the first dequeue after
a partition was loaded again takes what that partition has.

`PriorityTest.consumerThatIsIdleBetweenDequeuesGetsTheHighestPriority` shows it, with and without named partitions.
