# An ordered queue at its limit of key locks answers as empty

A model found this with the simulation's check of empty dequeues, in seed 135 of commit 13f80577. That seed's memory budget allows one lock, and its bucket had feature level 2.

An ordered queue that does not yet use the sequencer keeps a lock in memory for each key with a retry, a delayed task or a dead letter. At `KeyOrder.isFull`, it takes nothing from the lane of new messages.
Plain messages are in that lane too, so they wait, and dequeues are empty. The limit is about 33,000 locks for each GiB of heap, and lower while memory is short.

The bug is open, and no fix was tried. The sequencer removes the limit, but needs feature level 3 and a queue whose dequeues have once caught up.
Answering `UNAVAILABLE` would deliver nothing more, and would fail every poll for as long as the locks last, which can be days.

`KnownOrderIssuesTest.queueAtItsLimitOfKeyLocksDeliversAPlainMessage` is expected to fail.
