# Recoveries of two copies of one bucket repeated fencing tokens

- Date: 2027-01-09

A model found it while it read [the remaining cases of two restores](restores-of-two-backups-repeat-tokens.md). A store went back to one snapshot twice, with `recover` after each, and a key got the token 2^40 + 1 both times.

**Cause.** The snapshot has no record of the first recovery, so both chose one generation. Only `restore` took `Format.number_offset` from the wall clock; `recover` kept the old one.

**Fix.** From feature level 3, `recover` sets it in the same way. A recovered bucket has at least 2^39 numbers for each key, where it had 2^40. The cases that remain for restores remain here too.

**Test.** `RecoveryTest.secondRecoveryOfOneSnapshotIssuesHigherTokens` failed before.
