# A dequeue was empty after a group's cancellation

- Date: 2027-01-09

A model suspected this from reading. Another reproduced the first case on real servers, 3 times of 3, and both in the simulation.

| Cause | Fix |
|---|---|
| In an ordered queue, a task stayed behind a delayed task of the cancelled group until the background scan reached that | While a partition has both successors and cancelled messages in its lanes, it gives no empty reply |
| The removal of a prefetched task kept its lease for up to 2 s, which blocked the key's next task | Every removal of a delivery ends its retained lease |

**Cost.** During that scan, a dequeue without a message waits, and gets `UNAVAILABLE` near its deadline.

**Test.** `CancelledPredecessorTest`.
