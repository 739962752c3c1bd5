# A lone server missed the rollback of an endpoint that took only data objects

- Date: 2027-01-09

A model found it as a tester; release 0.3.0 has it too. One server filled a queue on two endpoints. The endpoint without the queue's root came back from a 15 s old disk. There was no alarm, and after a restart dequeues returned 3 of 26 messages.

A commit advanced only the witness of its root's endpoint, although the objects that it references are on all of them. So the old disk still had the newest witness. A peer's heartbeat advances every witness, which hid the gap in a cluster.

Each commit now advances the witness of every endpoint (`StoreGuard.recordCommit`). That costs a lone server one write each 2 s for each further endpoint.

A commit still waits only for the checks of its root's endpoint, so that one endpoint's outage does not stop the roots of the others. Those calls are acknowledged until the next poll raises the alarm, within a second.

`RollbackDetectionTest.loneServerDetectsTheRollbackOfAnEndpointThatTookOnlyChunks` failed before. The tester's script passes in both layouts.
