# A busy server served a store that went back without an outage

- Date: 2027-01-09

CI had shown it once with MinIO, and only the limit for a silence was lowered. A model then reproduced it as a tester: a gateway switched a busy server to an empty store,
and the server granted ten held keys again, with the same tokens. `CommitBarrier` held results only after a silence or a run of failures. Otherwise the witness was checked every 2 s.

## Options

| Check for each commit | Verdict |
|---|---|
| A witness write after its answer | Built first. Fourteen simulation tests failed before I stopped the run. Every call waits for two or three writes in a row, and one throttled prefix stops the whole server |
| A witness write beside it | Reasoned only. It has the same dependence on one prefix, and writes to one key without a pause |
| A root's own CAS as the witness | Reasoned only. It acknowledges calls on roots that lost nothing, and MinIO's `If-Match` creates a missing root |
| **A witness read beside it** | Chosen |

The earlier design held that a read proves nothing. That is true of an old version, but a read of the newest one shows that the store has it. So every commit, root read
and deletion now waits for a check that started after it (`CheckSequence`). If that read is stale, slow or fails, the witness's CAS decides. A root's first commit after its
load waits for a check that starts after its *answer*, because the store can go back, while it is in flight, to the version that a stale read returned. After an interruption the check is still a write.

At first a commit or deletion that was already waiting for its read ignored an outage that began meanwhile. A stale read of the lost witness then released it, and 2 of 400 rollback seeds deleted a restored object.
It now waits for a write check if the read passes during an interruption (`staleWitnessReadAfterAnOutageReleasesNoHeldCommit`).

## A recent CAS is a check

At first every commit waited for a read. Three busy servers then sent about 90 more requests a second, which broke the budget of `OutageScenarioTest`. But a successful CAS on a version that the server wrote
within 2 s shows that the store has not gone back further, and the witness can be as old. Such a commit now needs no read, unless `If-Match` creates missing objects.

## Cost

Requests share the reads: at most one for each 25 ms, or back to back on a faster store, for each server and endpoint. A commit on a root that was idle for 2 s waits for the slower of its write and that read.
A cold root takes one more read latency. In the simulated fan-out on `objects`, the median cycle rose from under 700 ms to 748 ms, so the bound of `JobCycleModelTest` is now 800 ms. Where reads always lag, each check is a write.
`ManyReadersTest` bounds the bytes that are read, since a count of reads now follows the time.

`MatchingStabilityTest` had passed by its seed: without this change 15 of 32 runs exceeded its bound, and with it 11. It now runs five seeds.

The slower cold calls made `LastServerShutdownTest` fail in 13 of 24 runs, against 3 before. Its leases had survived only by their grace period: a server that had left kept recording
its clock, so the next one counted that outage against them. It now stops, and none of the 24 fails.

## What remains

A store that fails over with no interruption, and still answers the witness's read with the lost version, passes until the next write check, 2 s later. A cached root that another server has
changed can also go back during one commit. Only the rejected write after each commit would cover those. If an empty MinIO replaces another kind of store with no interruption, busy roots are
written to it, with their correct tokens, until the next poll.

`RollbackDetectionTest` has the emptied store, the root that lost nothing, and the stale read. The first two failed before; the third fails without the check after the answer.

The planted bug `rollback-ignores-silence` was no longer caught in 300 rollback seeds, because the read checks also cover a silence. It now removes them too, and the write check of the first commit after an idle second.
