# An ordered queue at its limit of key locks answered as empty

- Date: 2027-01-09

A model found this with the simulation's check of empty dequeues, in seed 135 of commit 13f80577. That seed's memory budget allows one lock, and its bucket had feature level 2.

An ordered queue that does not yet use the sequencer keeps a lock in memory for each key with a retry, a delayed task or a dead letter. At `KeyOrder.isFull`, it takes nothing from the lane of new messages.
Plain messages are in that lane too, so they wait, and dequeues were empty. The limit is about 33,000 locks for each GiB of heap, and lower while memory is short.

**Fix of the answer.** Those messages are [withheld](empty-dequeue-after-failed-read.md), so a dequeue waits, and then gets `UNAVAILABLE`. That can last for days, as the locks do.
A first fix refused whenever the lane had messages. `KeyLockMemoryTest` and `OrderAndLimitTest` showed that a lane with only delayed tasks is truly empty, so that case is still answered as empty.

The messages wait until feature level 3, when [the backlog is converted](ordered-backlog-keeps-old-order.md).

**Test.** `FreshLaneConverterTest.queueAtItsLimitOfKeyLocksDeliversAfterTheUpgrade` has the assertion that fails without the fix.
