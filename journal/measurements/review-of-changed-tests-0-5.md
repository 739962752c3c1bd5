# Review of the tests changed for 0.5.0

- Date: 2027-01-10
- Summary: A review of each test and checker changed since 0.4.0 restored nine checks, none of which then found a bug, and left three gaps.

The reviewer is a model that wrote none of the changes. It read `git diff -M --diff-filter=MDR 2999cb35 8e8e6166` for the test directories, the checker, the simulation, the audit and the known issues. Of the load generator it read only the tests and `BlockingClient`. A change passes if it is as strict as before, or if a documented break or a removed feature excuses it.

## Restored

| Test or checker | What was weaker | Evidence for the restored check |
|---|---|---|
| `GroupChecks.checkFailure` | A group could fail while a member was unacknowledged | A new forged history fails with the earlier checker |
| `Digests.hashMessage`, `GroupChecks` | The hash ignores `wayline.*` attributes, and nothing checked them on a finished group's follow-up | The same |
| Audit: `check_group_finish`, `check_group_counts` | A group with a deletion now fails, and so lost the checks of an early end and of exact counts | The same, with two histories |
| Audit: `check_last_errors` | A redrive of any queue at any time excused the server's texts | The same |
| `OrderAndLimitTest`, `usesLocks` | Its cases were dropped, but `KeyLocks` still drains old locks. Deletion and turning the order off are now in `UpgradedKeyOrderTest` | All 16 cases fail if `releaseLock` does nothing |
| `test_request_ids.py`, forwarded header | The expected failure passed only because the test set `assume_proxy` | It fails again with the defaults; both cases run |
| `ResumedOldServerTest` | Versions only had to rise, although they still count by one | 4 cases pass with release 0.3.0 |
| `UpgradeTest` | A timeout went from 10 s to 60 s, but the migration adds 20 s | It passes with 30 s |
| `BlockedPriorityTest`, held keys | A delivery before the count's start gave a negative count, which passed | It passes with a lower bound of 0 |

`KnownOrderIssuesTest`'s case of waiters runs at the latest feature level again. With the stricter checkers, seeds 1 to 900 and two audits of 30 s, one in each layout, had no violation.

## Accepted

| Changes | Verdict |
|---|---|
| Literal tokens and message IDs in integration and rollback tests | Excused: they only rise. `StoreScenariosTest` can no longer detect a skipped token |
| `RequestIdTest`, `QueueAdministrationTest`, `SampleBucket`, the audit's conflicts | Excused: an ID is scoped to its operation and partition. `enqueueWithAReusedIdConflictsOnlyInItsPartition` also checks each replay and the count, for generated and chosen IDs |
| Dequeues after a completion or release, `StaleProbeTest`, the slow check in `BlockedPriorityTest` | Excused: `has_withheld_messages`, and priority among keys known to be free. `EmptyDequeueChecks` is stricter |
| The audit no longer takes an empty `next` for an empty dequeue | The new check was wrong, with 359 and 239 reports in those two audits. Their histories pass the corrected one |
| Group states, inherited groups, duplicates, and their workloads | Excused. `UniqueIdChecks` requires a cause for each refusal that `ClientCall` newly allows |
| Task timeouts, the exit status of `work`, refused zeros, versioned buckets | Excused, with replacements |
| Tests of serving below level 3, the lock limit and the libraries' fallbacks | The features were removed |
| Ports to stored buckets | The assertions are kept, but the history checker does not see their calls |
| `ColdStartClockTest`, a delay of 50 s | It adds the migration's 20 s, with the same bounds |
| `ReplayedValidityTest`, `EnqueueWindowsTest`, `BlockingClient` | They repair a precondition or the harness; the assertions are the same |
| Other expected failures that became tests, and three deleted known-issue cases | Fixed; each has a passing test |
| `ArchitectureTest` | It newly allows only `migration.stored` to be used by what `migration` uses |
| `fields-0.4.0.txt` | It has no field that the `.proto` files of 0.4.0 lack |
| Planted bugs | The same defects. Two now name a directed test |

## Gaps

| Change | Gap |
|---|---|
| Most directed simulation tests start in 2020 | The time floor is off there, so they never see tokens jump. Random seeds, rollback tests and real clusters do |
| Two cases of retries that 0.1.0 recorded were deleted | Such a retry can be applied twice after the migration. That narrows a promise, and needs its changelog entry |
| `DeliveryRacesTest`, a dead letter's error | If the last attempt had no error, the server's text replaces that of an earlier nack, which 0.4.0 kept |
