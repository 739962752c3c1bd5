# A renewal that was lost just before the deadline got no grace period

- Date: 2027-01-09

**Found by** a model that ran the scripted tests with other seeds. With seed 5, a link was blocked about 170 ms before a lease's deadline, and the holder was fenced.

**Cause.** The owner learns of a broken link from heartbeats, and the deadline passed before the next one. It also watched only its own connection to the peer, while renewals arrive on the peer's.

**Fix.** A deadline waits until a heartbeat has arrived after it on each peer's connection, or that connection has been silent for 3 s. A late heartbeat counts as a stall.
The owner asks for these heartbeats at the deadline (`requests_heartbeat`), so that the expiry does not wait for the periodic ones.

**Cost.** Two heartbeats for each peer and expiry, at most ten times a second. An expiry can be about 100 ms later if another has just preceded it, and 200 ms later beside a server of 0.3.0, which ignores the request.

**Tests.** `GraceAfterFaultTest.renewalThatIsLostJustBeforeTheDeadlineKeepsTheLease` failed before. On real servers, links were blocked for 600 ms from 40 ms before the deadline, in one or both directions: 10 of 16 holders were fenced before, and none after.
