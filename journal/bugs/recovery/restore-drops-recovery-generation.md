# A restore forgot that the bucket had been recovered

- Date: 2027-01-10

A model, testing the operator's tools, found two effects. After `recover`, `backup` and `restore`, a group published with 1 of its 3 messages. And on a bucket that had ever been recovered, a lossless restore failed every running group.

**Cause.** A group fails if its `recovery_generation` differs from the format's. The restore built a new format without that field, although the schema said that it keeps it. So an older group matched again, and a newer one no longer did.

**Fix.** The restore copies the field. Backups of 0.5.0 have it, so they restore correctly.

The comparison stays `!=`. With `<`, a bucket that 0.5.0 has restored would keep its newer groups, but would also finish a group from between two recoveries.

**Cost.** None.

**Test.** `RecoveredPipelineTest.groupFromBeforeARecoveryFailsAfterARestore` and `groupFromAfterARecoveryFinishesAfterARestore`.
