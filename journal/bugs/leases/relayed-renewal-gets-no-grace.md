# A relayed renewal that was held up just before the deadline got no grace period

- Date: 2027-01-09

**Found by** a model, as a tester of [the heartbeats at a deadline](renewal-lost-before-deadline.md). A server reached the key's owner only through a third. Its link to that relay stalled 50 ms before the deadline, and the holder was fenced.

**Cause.** The owner watched only its own connections, and the relay's heartbeats arrived on time.

**Fix.** A server tells its relay which owners it calls through it (`relayed_addresses`). The relay tells each of them for how long those callers have been silent (`relayed_request_age_ms`).
The owner treats that like the silence of a direct connection: deadlines wait for up to 3 s, and a gap is a stall.

**Cost.** While calls are relayed, the owner's expiries wait for up to two periodic heartbeats, or 400 ms. A server of 0.3.0 ignores both fields, so a route that includes one keeps the bug.

**Tests.** `GraceAfterFaultTest.relayedRenewalThatIsLostJustBeforeTheDeadlineKeepsTheLease` failed before. The fix was not run on real servers.
