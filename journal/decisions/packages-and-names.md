# Packages and names

- Date: 2027-01-10
- Summary: `queue` and `cluster` have layered subpackages, backup is a module, and internal metaphors have technical names.

## Problem

`queue` had 58 classes in one package, so nothing said which part may use which. Backup, 3,000 lines that need only the `ObjectStore` port, was inside the S3 adapter, and the server took its event loops from that adapter too.
Several names needed the code to explain them, and `LaneContext.getWallMillis` returned the cluster time.

## Names

Older entries of this journal use the first column.

| Before | Now | Before | Now |
|---|---|---|---|
| lane | subqueue | `Witness` | `RollbackMarker`; its `MARKER` is `FENCE` |
| run | enqueued batch | `Sentinel` | `ExistenceMarker` |
| span | partition index limit | share | weight |
| `Tally`, `Tallies` | `GroupCounts`, `GroupCountsTable` | `MoveHorizon` | `FailoverGraceCutoff` |
| `GroupTally`, `GroupCounts` (stored) | `MemberCounts`, `GroupTotals` | `AbsenceTracker` | `StoreIsolationDetector` |
| hand-over | result transfer; its command is `ApplyTaskResult` | hold (of a group) | reservation |
| home | group root, or initial partition | `BlobHolder` | `BlobPin` |
| `Backlog` | `DeliveryScheduler` | `ForcedTransfers` | `ConsumerRedirects` |
| woken key | unblocked key | `Demand` | `AdmissionClass` |
| `frontend.Attempt` | `ClientRequest` | `FloodDetector` | `HeavyHitterDetector` |

API fields, metrics, field numbers and object names are unchanged, so the bucket still has `witness/` and `sentinel/`. The planted bugs keep their file names.

## Method

A script renamed by the compiler's symbols, not by text, because `run`, `share` and `hold` are also verbs. It ran once, after the other changes to `core` had landed, and rewrote the planted bugs by aligning their tokens.

## What failed

| Attempt | Failure | Change |
|---|---|---|
| `Partition` in `queue.storage` | Two package cycles, with `group` and with `queue.scaling` | A further layer, `queue.partition` |
| Widening only the names that another package writes | It compiled, and threw `IllegalAccessError` at the first relay: `Inbox` switches on a package-private enum without naming it | Types in signatures are public too; a scan of the class files found no other case |
| `splitRun` to `splitBatch` | That method existed, for deliveries, and the overload compiled | `splitEnqueuedBatch` |

`TaskFaults` injects exceptions by the exact name of a package, and would have stopped doing so in the new subpackages without any test failing. It now matches a prefix.

## Costs

311 declarations became public. `Inbox` stays in `queue`, because it uses `PartitionMachine`. `transport` has only four classes; the S3 adapter's HTTP client can join them when a second adapter needs it.
