# A backup and its restore cleared a rollback alarm

- Date: 2027-01-10

A model, testing the operator's tools, moved a bucket with an alarm off its faulty store. Both commands succeeded, the new bucket served, and a group finished with 1 of its 3 messages.

**Cause.** The backup read the alarm only to raise the generation.

**Fix.** `backup` refuses a bucket that servers refuse, which includes one with a damaged alarm, and names `recover`. It checks before and after the copy.

Marking the copy as recovered was rejected. That would fail the groups, but skip the repairs of the catalog and the shards, and the operator's statement that the workers have stopped.

**Cost.** Such a bucket needs `recover` before its backup. A backup that 0.5.0 made of one does not show it.

**Test.** `RestoreGenerationTest.bucketWithAnAlarmIsBackedUpOnlyAfterARecovery` and `bucketWithADamagedAlarmIsNotBackedUp`. The first replaces a test that expected the backup to succeed, and still checks the generation.
