# Review of the tests that the rebuild changed

- Date: 2027-01-10
- Summary: Most changed tests are as strict as before. Two changes to the tests of network partitions hide regressions, and three smaller ones lose coverage.

The reviewer is a model that wrote none of the code. It read the diff from 9792d478 to b4626f2d for modified and deleted tests, the simulation's checkers, the audit and the planted bugs.
It ran four variants of test classes, once each, on a copy of 6419b10f. The findings describe those commits.

## Weaker, without an allowed change of a promise

| Test | Change | Result without the change |
|---|---|---|
| `IsolatedServerTest.deadHoldersLeaseExpiresOnTimeWhileOtherServersWritesAreSlow` | The writes of 900 ms moved from the majority to the excluded server, which removed an enforced bound of 3 s after the TTL | Fails: the key is seen free 7.8 and 9.2 s late in the two layouts. The reads that observe it now also go to the slow side |
| `IsolatedServerTest`, and the four "Soon" tests of `StaleOwnerWaitTest` | They and `SplitWaitTest` cover only one serving side. Below feature level 4 both sides serve, without the reports and polls of 0.4.0 | With `setEverySideServing(true)` standing in for that level, 32 of the 52 old cases of the first fail (two more are expected failures that pass), and all 10 "Soon" cases. A holder that reaches a serving server is fenced. That is a known issue without a test below level 4; the late waiters are not listed |
| `BackupTest` | It runs only with commit logs, which are off by default. Only 2 of 9 random seeds use the default too | 7 of 7 pass with the default, so only coverage is lost |
| `WeightControllerTest`, "peers have capacity" | The lagging server has 400 commands, not 2,000. The old input now expects weight 8 after 2 s, not 0 | Not run |
| `FailoverTest.reconnectionToAFrozenServerDoesNotPrecedeAnUntriedEndpoint` | It discards a second connection that the client cancelled | Not run |

## Weaker or different, for a valid reason

| Test | Reason |
|---|---|
| Holders of `IsolatedServerTest` and `PeerDiscoveryTest` try another server; `ServerFaultsTest` expects a refusal | The narrower promise for a server that is cut off |
| `IsolatedServerTest.deadHoldersLeaseExpiresOnTimeWhileReadsLag` | Its new bound rose from 1 to 5 s after failures, which the rule for fault tests forbids. It is still stricter than the expected failure at 10 s that it replaced |
| `GroupLifetimeTest` expects `failed` | A group that may have lost work must not finish. The cases also assert that no report starts |
| `GraceAfterFaultTest.renewOverBlockedLink`, `ReplayedValidityTest`, `OmittedDeliveryTest` | Timing changed to keep each test's precondition; the assertions are the same |
| `UpgradeTest` accepts level 3 or 4 | The level now rises with the last server |
| `Format1RecordTest` expects `OUTCOME_UNKNOWN` for an ack | It is a true reply, though not the documented conflict |
| `UncaughtExceptionTest` | The process now exits. The `RootWriter.handleWrite` case may recover on another server |
| `DeliveryRacesTest` | All cases remain, but no longer see the follow-ups' bytes or the row after a failed probe |
| `WeightLimitTest` | Its four cases are ported from CPU time to delays |
| The audit ignores `is_congested` and `idle_partition` in a replay, and `UnknownOutcomeTest` the first (read at 67808352) | They describe an attempt, not its result |

`CpuOverloadTest`, `ColdRollbackTest`, `RootStallsTest`, `ConcurrencyLimitTest` and the other ports are as strict or stricter. No planted bug was removed.

## Rows that left the known issues

Most have a test that now passes. These became limits, in whole or in part, and still happen:

- Lower tokens after a fast clock that only the lost writes saw, and groups that are lost without a trace. The bucket keeps no evidence of either.
- A backup without a key of 0.1.0 or 0.2.0, a duplicate of an old unique ID, and priorities or a damaged message during a conversion. Nothing was fixed, and their expected failures remain.
- Work on a library's threads or in a shared pool, and the GIL without a backup process. These are narrower than before.
- A dead holder's key during a network partition. Its row is gone, but the first finding above shows a delay of up to 9.2 s.

## Not checked

New tests, except some replacements; whether the ported planted bugs are still caught; and the product code behind the fixes.
