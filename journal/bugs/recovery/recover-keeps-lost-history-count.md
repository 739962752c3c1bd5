# After a recovery, keys followed a lost policy

- Date: 2027-01-09

**Found by** a tester, a model, on real processes. `history_count` went from 10 to 1, and the catalog then went back. After `recover` the policy read 10, but 8 of 16 keys kept 2 of 5 new versions.

**Cause.** [The earlier fix](catalog-versions-repeat-after-recovery.md) raised the policies' version above the generation's floor only at their next change. Until then, a key took its own limit for the newer one.

**Fix.** From feature level 3, `PolicyMachine` never reports a version below the floor. There is no cost.

**Regression.** The first fix did so at every level, without storing the version. Another tester showed that a catalog on 0.3.0 then gave the next change a lower number, which keys ignored.
`keyGetsOnlyAStoredPolicyVersionDuringAnUpgrade` failed with that fix.

**Test.** `CatalogRollbackTest.keyFollowsTheHistoryCountThatTheCatalogHasKept` failed without the fix.
