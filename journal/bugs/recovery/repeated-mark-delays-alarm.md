# A repeated write of the rollback mark delayed the alarm

- Date: 2027-01-09

**Found by** a tester, a model, who checked the new mark on real processes. No release had the bug.

**Symptom and cause.** A gateway repeated the write that proves a rollback. The mark had changed the root's tag, so the repeat got 412, and the alarm waited for a fresh read. If the server stopped first, the next one started.

**Fix.** With MD5 tags, a proof that is not reported as written is followed by a write on the tag of the marked body, which succeeds only if the first was applied. With opaque tags, the alarm still needs a fresh read.

**Cost.** One more refused write for each proof while a root's reads are stale.

**Test.** `RollbackDetectionTest.repeatedProofRaisesTheAlarmWithinTheReadLag`.
