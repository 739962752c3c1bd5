# A held key was granted again after the server that proved a rollback crashed

- Date: 2027-01-09

A model found it as a tester. One root went back while reads lagged by 5 s. Its server raised the alarm and was killed, and a peer granted the held token 2 again.

**Cause.** The proof was a CAS that rewrote the old version unchanged. The peer that inherited the root could not yet read the alarm, and the tag from its stale read of the root still matched.

**Fix.** That CAS now sets the root's `commit_id` to a constant plus the generation, so the proof and its record are one write. A peer with a stale read loses its CAS, and one with a fresh read
sees the mark and raises the alarm. `recover` and `restore` raise the generation, which voids the mark. It costs no request.

**Rejected.** Unconditional fences, or a CAS on the alarm in each check, leave a gap between the proof and the next write. A new field would make the root unreadable for 0.3.0.

**What remains.** A server of 0.3.0 ignores the mark. Other roots that went back at the same time, and that their writer did not use again, have none, and are served until the peers read the alarm.

**Test.** `RollbackDetectionTest.rootThatAloneWentBackIsNotGrantedAgainAfterItsServerCrashesWithinTheReadLag` failed before.
