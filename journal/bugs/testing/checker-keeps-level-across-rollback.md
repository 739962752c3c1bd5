# The simulation's checker kept feature levels across a rollback

- Date: 2027-01-09

**Found by** a run of 20,000 fresh seeds. Seed 905950 failed with "A server of an older release committed".

**Cause.** No older server ran. The store went back to a time at which the root did not exist, and a server marked the missing root as rolled back, at feature level 0.
`BucketInvariants` compared that level with the one of a version that the rollback had removed.

**Fix.** The check was wrong. After a rollback it compares each commit with the restored version of its root, so a commit that lowers a root's level still fails.

**Rejected.** Writing the mark at the server's level: the level decides how the rest of a version is read, and `recover` keeps the marked version's content.

**Test.** `SimulationTest.acceptsRollbackMarkOnMissingRoot` runs the seed, which failed before.
