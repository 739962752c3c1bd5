# A recovery after the loss of the format lowered the generation

- Date: 2027-01-10

A model, testing the operator's tools, emptied the endpoint with `format` of a bucket of generation 2, and followed the manual. `recover` printed generation 1, and 9 of 64 follow-ups of later completions vanished.

**Cause.** `init` creates generation 0, and `recover` looked only at the format and the alarm. A lost root then numbered its follow-ups below the marks of the surviving roots, which took them for repeats.
The same loss could repeat a `recovery_generation`, so that groups survived their second recovery.

**Fix.** The check of the roots reads every row anyway. `UsedGenerations` takes the highest epoch, token, version, sequence number and group generation from them, and the recovery goes above that.
A root that has a mark has also committed an epoch of that generation.

**Cost.** None that is measurable: one comparison for each row.

**Test.** `RecoveredPipelineTest.followUpsArriveAfterTheLossOfTheFormat` and `secondRecoveryFailsGroupsAfterTheLossOfTheFormatAndTheAlarm`.
