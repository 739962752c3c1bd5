# A dequeue was empty while an open call had a plain message

A model found this with the simulation's check of empty dequeues, in a trace where it lasted 8 s.

A dequeue takes a plain message and a task, and waits for the task's key. Meanwhile the partition counts no ready message, and answers other dequeues as empty.
If the first call then times out, it has delivered nothing, so those answers were wrong. Only [an ended call's batch](bug-empty-dequeue-behind-ended-call.md) counted as in transit.

The bug is open. `EmptyDequeueTest.waitsForAMessageThatAnOpenDequeueHasTaken` is expected to fail.
