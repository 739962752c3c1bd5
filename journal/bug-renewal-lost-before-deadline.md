# Open: a renewal that is lost just before the deadline gets no grace period

**Found by** a model that ran the scripted tests with other seeds, in the simulation only. With seed 5, a link was blocked about 170 ms before a lease's deadline, and the holder was fenced.

**Cause.** The owner learns of a broken link from heartbeats, and the deadline passed before the next one.

No fix has been tried. One could delay every expiry until each peer has sent a heartbeat after the deadline.

Expected failure: `GraceAfterFaultTest.renewalThatIsLostJustBeforeTheDeadlineKeepsTheLease`.
