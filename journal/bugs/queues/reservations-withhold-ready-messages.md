# Overlapping reservations withheld ready messages

- Date: 2027-01-09

**Found by** a tester, a model, who checked [the wait for a reservation](reserved-key-loses-priority.md) on real processes. No release had the bug.

**Symptom.** Keys were released every 400 ms, and each was reserved for an idle queue. Another queue's 20 ready `normal` messages waited 16 s, with 8 idle consumers.

**Cause.** The budget for waits counted only checks that found a held key. A reservation ends with a free one.

**Fix.** Every check counts. **Cost.** A stream of reservations also uses the budget up, and other priorities can then overtake.

**Test.** `BlockedPriorityTest.overlappingReservationsStarveNoPriority`.
