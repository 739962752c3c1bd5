# A dequeue was empty while an open call had a plain message

- Date: 2027-01-09

A model found this with the simulation's check of empty dequeues, in a trace where it lasted 8 s.

**Cause.** A dequeue takes a plain message and a task, and waits for the task's key. Meanwhile the partition counted no ready message, and answered other dequeues as empty.
If the first call then timed out, it had delivered nothing, so those answers were wrong. Only [an ended call's batch](empty-dequeue-behind-ended-call.md) counted as in transit.

**Fix.** An empty reply, and a partition's answer to a search, wait for the batches that were open when the backlog was first seen empty (`ClaimBarrier`). A returned message starts that wait again.
Waiting for every open batch would never end under steady traffic. A search that finds messages only in the caller's own partition is repeated, because that result omits the failures of the others.

**Cost.** While tasks are being delivered, an empty reply or a redirect takes one more key acquisition. A slow key delays a search by at most 1.5 s, and can turn an empty reply into `UNAVAILABLE`.

**Tests.** `EmptyDequeueTest.waitsForAMessageThatAnOpenDequeueHasTaken` fails without the fix, and `isEmptyAlthoughABatchIsAlwaysOpen` checks its limit. The checker's exemption is gone.
