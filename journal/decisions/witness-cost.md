# The witness multiplied the store's latency

- Date: 2027-01-08
- Summary: A check of the witness takes one write, so that a quiet server's calls are not slowed.

## Problem

At one call a second, a renewal took two write latencies (W), and with 2 s writes most acquisitions timed out. There were two causes. A check was two writes in a row, because
MinIO's `If-Match` creates a missing object. And a write that takes longer than the store's restart is itself a silence, so its answer needed a second check, behind the first: 4 W.

The floor is 1 W while anything answers promptly. When every request is slow it is 2 W: the store could have restarted between any earlier check and the commit.

## Changes

Mean latency of 50 calls on the virtual clock, `s3-standard`, one server (`WitnessCostTest`):

| Call | Before | After | By |
|---|--:|--:|---|
| Renewal after 1 s of silence | 130 ms, 102 witness writes | 81 ms, 53 writes | The one-write check |
| Acquisition, writes take 2 s | 7,768 ms | 2,095 ms | The one-write check and the pings |
| Acquisition, every request takes 2 s | Timeouts | 4 to 7 s, of which 2 s is the root's read | The one-write check and the hedging rules |

**One write for each check.** A witness's first write is an `If-Match` with a tag that no object has. Only a store on which it creates version 1 gets the second write.
A gateway that repeats that write cannot hide the result, because the following create then fails. A store that is replaced by MinIO under a running server is not noticed.

**Pings.** While a commit is in flight and the endpoint has been silent for half the limit, the server reads its witness. Twenty reads cost less than two writes.

**Hedges.** On a store that is slow throughout, every write is hedged, and the loser's 412 often arrives first. Timeouts in 200 acquisitions:

| Rule | Timeouts |
|---|--:|
| None | 19 |
| A commit's success replaces its hedge's 412 while both wait at the barrier | 8 |
| Also: the witness waits for a second result after an ambiguous 412. Removed; the 50-call test passed by luck | 8 |
| Instead: the witness is not hedged after a write that took over 500 ms. Removed; the test then failed after an unrelated change | 2 |
| **Instead: after two checks of over 500 ms, no request is hedged before twice their duration** | 0, also in 1,000 |

The last two timeouts came from the 2 s cap on the hedge delay, which hedged every commit just before its answer.

## Rejected

- Scaling the silence limit with the store's latency. A slow store restarts as quickly as a fast one.
- Letting a check cover the silence that its own answer ends. An answer from before the restart can wait in a buffer while the commit reaches the restored store.
- Sending the two writes in parallel. On an emptied MinIO the CAS can arrive first and create the object.

## Detection is as strong

My first version left servers ready on an emptied bucket: without the create, a rejected CAS and a 404 were inconclusive for ever. The create now follows that 404.
The same seeds showed that a stale read of the confirmed version left the barrier open, and that each rejected check predicted one more tag than the last.

The simulation had neither MinIO's `If-Match` nor a server that was idle before the outage, which is why `rollback-ignores-silence` had never been caught. Failures in 40 rollback seeds,
against 0 in 300 without a patch:

| `rollback-` | `alarm-not-read` | `by-stale-read` | `commit-before-check` | `deletes` | `idle-peer` | `ignores-silence` | `marker-ignored` | `trusts-if-match` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Seeds | 32 | 4 | 15 | 32 | 1 | 5 | 7 | 5 |
