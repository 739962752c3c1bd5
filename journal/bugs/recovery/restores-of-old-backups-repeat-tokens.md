# Restores of two backups from release 0.3.0 repeated fencing tokens

- Date: 2027-01-09

A model noted it while it fixed [the same bug for feature level 3](restores-of-two-backups-repeat-tokens.md), and another reproduced it in the simulation.
Two backups of a bucket at feature level 2 were restored a minute apart, and both buckets granted the token 2^40 + 1.

**Cause.** Each backup counts only its own restores, so both get the same generation. A restore sets `Format.number_offset`, which separates them, only from feature level 3.
If only the later restore lacks the offset, its tokens are lower than those of the earlier one.

**Fix.** `restore` raises the feature level to 3. No server runs on its destination, so that is the state in which a finished upgrade leaves a bucket.
This was first rejected, because a restore is the way back from a failed upgrade. That was a wrong guess: the `restore` of 0.3.0 still reads its own backups.

**Cost.** Servers of 0.3.0 refuse a bucket that this release has restored.

**Test.** `RestoreGenerationTest.restoresOfTwoBackupsOfFeatureLevel2IssueDifferentTokens` was an expected failure.

## Open: two recoveries of one snapshot below level 3

**Failed attempt.** The same change in `recover` gave higher tokens in the simulation. But `recover` changes a bucket on which servers of 0.3.0 may run, and they cannot read the new format.
A real one had not exited 45 s after the recovery, as it must, and as it did without the change. None could have started again, so a recovery during a rolling upgrade would stop them for good.

`--min-generation` avoids the repeat. Expected failure: `RecoveryTest.secondRecoveryOfASnapshotOfRelease03IssuesHigherTokens`.
