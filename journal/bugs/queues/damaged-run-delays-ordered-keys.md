# A damaged run limited each intact ordered key to one task a second

- Date: 2027-01-09

A model found this as a tester. No release had the bug.

**Symptom.** An ordered queue had one damaged run from before its setting. Each task of an intact key waited for a second, and for one dequeue that failed with `DATA_CORRUPTED`.
And a dequeue was empty while a converted run of plain messages was ready.

**Cause.** A damaged run is postponed to the end of the retry lane, and pauses that lane for a second when it is first. Every key head enters that lane, so each came after the run.
`corruptedTailKeys` says from where the lane has only damaged runs, and the converter appended intact runs without clearing it.

**Fix.** While a partition uses the sequencer, single messages enter the retry lane before its damaged tail. The converter clears the tail's key.

**Cost.** A run whose read has found damage is read again only when no retry or head is before it, or after a load of the partition. A repaired run therefore waits for the backlog.
After a load, each damaged run still pauses the lane once, since the tail's key is only in memory.

**Rejected.** Moving paused runs to the back without a read changes their row keys in every commit. A listing of a large damaged run, which gives the IDs to delete, would start it again on each page. That comes from reading the attempt, which was not run.

**Tests.** `FreshLaneConverterTest.tasksOfAnIntactKeyDoNotWaitForEachReadOfADamagedRun`: 40 tasks take 1 or 2 failed dequeues, where 18 took 20. `dequeueIsNotEmptyWhileAConvertedRunIsBehindADamagedOne`.
