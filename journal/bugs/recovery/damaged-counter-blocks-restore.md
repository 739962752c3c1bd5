# A damaged restore counter made an intact backup unusable

- Date: 2027-01-09

A model, testing the operator's tools, flipped one bit of a backup's `next-generation`. Every restore then failed, even with `--min-generation`, which exists for a backup that cannot count its restores.

**Fix.** With `--min-generation`, a restore ignores a damaged counter. It leaves the object alone, so later restores need the flag too. Without the flag, the error asks for it. No cost.

The same tester restored with `--min-generation 8191`, after which the backup had no generation left. That refusal stays, since a lower generation would issue lower tokens. Its message now says which object to delete if that restore was never used.

**Test.** `RestoreGenerationTest.backupWithADamagedCounterNeedsAMinimumGeneration`.
