# Restores of two backups from release 0.3.0 repeat fencing tokens

**Open.** A model noted it while it fixed [the same bug for feature level 3](bug-restores-of-two-backups-repeat-tokens.md), and another reproduced it in the simulation.
Two backups of a bucket at feature level 2 were restored a minute apart, and both buckets granted the token 2^40 + 1.

**Cause.** Each backup counts only its own restores, so both get the same generation. A restore sets `Format.number_offset`, which separates them, only from feature level 3.
If only the later restore lacks the offset, its tokens are lower than those of the earlier one.

**Rejected fix.** Servers of 0.3.0 refuse a format with that field. Setting it, or raising the level, would keep them from opening a restore of their own backup, which is the way back from a failed upgrade.
`--min-generation` avoids the repeat.

**Test.** `RestoreGenerationTest.restoresOfTwoBackupsOfFeatureLevel2IssueDifferentTokens`, expected to fail.
