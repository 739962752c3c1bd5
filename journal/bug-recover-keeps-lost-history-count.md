# After a recovery, keys followed a lost policy

**Found by** a tester, a model, on real processes. `history_count` went from 10 to 1, and the catalog then went back. After `recover` the policy read 10, but 8 of 16 keys kept 2 of 5 new versions.

**Cause.** [The earlier fix](bug-catalog-versions-repeat-after-recovery.md) raised the policies' version above the generation's floor only at their next change. Until then, a key took its own limit for the newer one.

**Fix.** `PolicyMachine` never reports a version below the floor. There is no cost.

**Test.** `CatalogRollbackTest.keyFollowsTheHistoryCountThatTheCatalogHasKept` failed without the fix.
