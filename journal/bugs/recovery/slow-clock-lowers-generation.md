# A slow clock lowers a restore's generation

- Date: 2027-01-10

A tester (a model) restored while the store's clock was 3 days slow, and got lower tokens than an earlier recovery had issued. [Generations by the date](generation-from-the-date.md) caused this: before, both had generation 1, and the servers' time floor ordered them.

**Options.** The later clock has the same fault: after a fast clock, the next restore is too low. No server can correct a generation afterwards.

**Fix.** `restore` and `recover` refuse to run while the two clocks show different dates and differ by over a minute, unless `--min-generation` is given. If both clocks are slow, the bug remains. That is rarer than the restores of two backups, which the date has fixed.

**Test.** `BackupCommandsTest.clocksThatDisagreeOnTheDateNeedAMinimumGeneration` fails without the fix.
