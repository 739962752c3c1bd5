# Separate restores and recoveries took lower generations

- Date: 2027-01-10

This was a known issue with three expected failures, from models that tested the operator's tools. A restore of another backup, or a recovery of an older copy, issued lower tokens than an earlier one, or repeated a busy partition's message IDs. It stayed so for ever, unless the operator passed `--min-generation`.

**Cause.** Each took its own bucket's generation plus one. The time ordered tokens only within one generation.

**Fix.** A generation is at least the number of days since 1 January 2027, by the earlier of two clocks. A later day now gives a higher generation, unless the other history has had more restores and recoveries than days have passed.
The date takes at most generation 7167, in 2046, and an invalid date takes none. [A recovery also reads the stored numbers](lost-format-lowers-generation.md).

**What remains, and why.** Two histories within one day can still collide. A recovery must fence old leases whatever the clocks say, so each takes a whole generation, and a history can take one about every minute.
A command that knows only its own copy and the time would have to assume that rate. Numbers must stay below 2^53, which allows 8,191 generations, and so under six days. Any longer life needs shared information or a coarser step. These options were considered, and none was built:

| Option | Why not |
|---|---|
| A generation for each hour | Ends within a year |
| Each backup reserves generations in its source | Restoring the older of two backups second would then always go lower. Now the time orders their tokens |
| A counter in a file of the operator's machine | Not in a container, nor on a second machine. Hourly rehearsals would use up the generations of the real restore |
| A counter outside the bucket's prefix | Needs further rights, and is lost with the store that a backup replaces |

**Cost.** The first restore no longer prints generation 1, and its tokens have 14 to 16 digits. Tests that expected a literal generation now check that it has risen.

**Test.** `RestoreGenerationTest.restoreOfAnotherBackupOnALaterDayHasAHigherGeneration` and `recoveryOfAnOlderCopyOnALaterDayHasAHigherGeneration`. The three expected failures there remain, for one day.
