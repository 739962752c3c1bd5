# A queue whose limit was lost delivered nothing, without a sign

- Date: 2027-01-10

A model, testing the operator's tools, lost the catalog and recovered the bucket. Its queues were rebuilt from their partitions, with settings that named shared limits. Those no longer existed, and so granted nothing.

**Cause.** Only the catalog has a limit's value, and the repair copied the names unchecked.

**Fix.** `recover` removes those names, pauses the queue with a reason that lists them, and prints that.

| Other option | Why not |
|---|---|
| Only remove the names | The workers would overload what the limit protected |
| Create the limit with one unit | It may have been a slower rate, and a limit in use cannot change its kind |

**Cost.** The operator resumes each such queue. The new reason replaces that of an earlier pause.

**Test.** `RecoveredPipelineTest.queueWhoseLimitIsLostIsPausedUntilItsResumption`, and `OperatorChainTest`.
