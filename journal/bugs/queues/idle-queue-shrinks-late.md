# An idle queue kept partitions for two minutes

- Date: 2027-01-09

A model found this on real processes. A queue grew to 7 partitions, had a lighter load for 3 s, and was then idle. It had 2 partitions after 57 s, and 1 only after 117 s.

**Cause.** After a minute below its count, a queue shrinks to the highest need of that minute, and then starts another minute. The idle part of the first did not count.

**Fix.** `QueueSizer` also measures for how long the minimum has sufficed, and shrinks to it after a minute. The same run takes 61 s. There is no cost.

A queue with a large backlog keeps its partitions, idle or not, since it needs them to deliver that.

**Test.** `QueueShrinkTest`.
