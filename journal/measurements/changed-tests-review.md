# A review of the tests that changed with the commit log

- Date: 2027-01-10
- Summary: A model that wrote none of the changes compared each changed test with its earlier form. Four were weaker; all are restored or replaced, and none was seen to hide a wrong answer.

The reviewer is a model. It read the changes to existing tests, checkers, models, planted bugs and the bench from 1144d7de to c509e55b.
It ran two tests in their earlier form, once each, on 4d110ab9. It ran neither the planted bugs nor the restored tests.

## Weaker

| Test | What it no longer saw | State |
|---|---|---|
| `DelayedBacklogTest` | It left out all reads of markers. By its author's count, the `packed` drain makes 5,354 reads, where the bound was 3,000. | Since 7ac33214 it allows one more read for each log entry. The log's cost in reads remains. |
| `WeightModelTest.generalOverloadChangesNoWeight` | The list of weights omitted unreachable servers. | Since 7ac33214 it requires three servers. |
| `ArrivalRacesTest` | The case of a relay whose mark changes while its parts are staged was dropped. `Inbox` has the comparison, but no unit test or planted bug aims at it. | Since 1476b4be the planted bug `relay-keeps-stale-marks` does, and seed 83 caught it. |
| `EmptyDequeueChecks`, the simulation's `Audit` | One pause excuses a queue's flagged empty replies for the whole run, and the audit resumes paused queues. So random seeds miss a lost resume. `QueuePauseTest` has scripted cases. | Since ba71323a the checker excuses only the replies between a pause and its confirmed resume. |

## Changed workloads that the reviewer accepts

| Test | Change | Evidence |
|---|---|---|
| `WeightModelTest`, `packed` | 1,200 cycles/s, from 800 | At 800 it fails, because all weights stay 8. After the first 4 s the wait's p99 is 169 to 257 ms, against a limit of 700, so no weight needs to fall. The model's clients now also leave a server that sheds them, as real clients do. |
| `ReplyMemoryTest` | Writes take 1 s | Without the delay it fails with 18 replies, 4 refusals and 18 replies. That fits two waves under the limit of 18 replies. The delay restores the overlap. |
| `MatchingStabilityTest` | 7/8 of the actual enqueues, not a fraction of the nominal rate | Read only. The seeds and the limit of the delay are the same. |
| `FeatureLevelTest` | One case avoids the paused server; one hides the serving list | Read only. The assertions are the same. |
| `DamagedObjectTest` | 6,000 records, from 4,000 | Read only. It still requires a flushed part. |

## As strict

- `BlockedLoopTest` and `ResumptionTest` are unchanged.
- `WithheldMessagesTest`, `UnknownOutcomeTest`, `ConversionPropertyTest` and the independent audit omit only new fields. The audit has no check of `is_cancelled`.
- `ArchitectureTest` lets one class use `java.time`, and forbids its clock everywhere.
- The HTTP, JSON and store client tests keep their cases, and `ListingScopeTest` has all seven of `KeyListingScopeTest`.
- The six ported planted bugs plant the same faults.
- The bench's limits, existing workloads and latency figures are unchanged. Its changed JVM flags are those that the launcher uses too.
