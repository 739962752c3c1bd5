# Planted bugs with directed tests

- Date: 2027-01-09
- Summary: A planted bug that random seeds miss names a directed test.

A model ran `testing/simulation/plant-bugs`, and random seeds no longer caught some patches. Each still breaks its promise, so no patch was
extended or removed. A patch can now have a line `Test: CLASS`. The script then runs that test instead of the seeds, once with the patch, where it must fail, and once without it.
A change of the random workload would have shifted every seed.

## Missed by the seeds

| Patch | Seeds that missed it | Test | Failure with the patch |
|---|---|---|---|
| `no-revision` | About 10 minutes of seeds; once caught at 16 | `ReplayedValidityTest` (new) | The key is granted within the validity that a replay reported |
| `outage-unproven-expiry` | 2,500; once caught within ten | `GraceAfterFaultTest` | A holder is fenced within its grace period |
| `recovery-trusts-reads` | The rollback seeds up to 2,325 | `StaleFormatAfterRecoveryTest` (new) | Token 1 is granted after a recovery |
| `rollback-ignores-silence` | The rollback seeds up to 1,825; once caught at 250 | `RollbackDetectionTest` | A rolled-back store grants a held key |

`no-revision` needs a server whose clock for the root lags by more than the grace periods. `ProcessClocks` keeps that lag small, so the test withholds
every reading of the granting process's clock. `recovery-trusts-reads` also passed `RecoveryTest`, where all reads lag alike. The new test
makes only the reads of `format` and `alarm` stale.

## Searched only briefly

The machine was overloaded, so these got at most 82 seeds. More seeds may catch them.

| Patch | Test | Failure with the patch |
|---|---|---|
| `rebase-at-get-send` (once caught at seed 1) | `ConcurrentOwnersTest` (new) | In one of the two layouts, the key is granted 22 s after a renewal for 30 s |
| `wait-without-cas` | `ConcurrentOwnersTest` (new) | `NOT_MODIFIED` after an acknowledged write |
| `root-level-ignored` (once 883) | `UnsupportedRootLevelTest` (new) | A server of level 2 commits a root of level 3 |
| `replay-changes-receipt` | `ReplayedReceiptTest` (new case) | The replayed receipt lacks `skips_next` |
| `retained-claim-denied` | `PrefetchTest` | A revoked lease is delivered |
| `quota-for-each-partition` | `OrderAndLimitTest` | 24 messages are in flight under a limit of 4 |

`PurgeDuringGrowthTest` (new) fails with `purge-before-arrival` and with `purge-present-span`. Seeds 122 and 932 catch those, so they name no test.
