# A change of layout made interrupted tasks start again

- Date: 2027-01-10

A model, testing the operator's tools, restored a task with a checkpoint into the other layout. Its next delivery had the value, but not `is_progress`, so the job began from its start.

**Cause.** The conversion mapped the task in a key's lease, but not the one in `progress_task`, which names the partition's kind of root. The two are compared for equality.

**Fix.** It maps both, also in the rows of earlier versions.

**Cost.** None.

**Test.** `RecoveredPipelineTest.taskKeepsItsProgressInAnotherLayout`.
