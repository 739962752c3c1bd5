# The start-up probe

- Date: 2027-01-08
- Summary: A starting server tests the store's conditional writes without trusting any read.

## Problem

Every promise rests on atomic conditional writes, and stores get them wrong without any error. SeaweedFS
4.09 passes sequential checks and accepts both of two concurrent writes. So a server tests its store
before it uses it. The test must be quick, and it must never refuse a correct store, even one whose reads
are stale, whose listings are off and whose writes time out and land later.

## Judging from writes alone

The usual test increments a counter from several threads and reads it back. A stale read would fail it,
and an unknown outcome makes the expected count a range. We did not build it.

A trial instead uses a new name and unique bodies, and resends nothing. Then a correct store accepts at
most one write for each precondition, whatever happens to the failed requests:

1. Two concurrent creates.
2. Two concurrent updates on the winner's tag.
3. A create of the existing object.
4. An update on the first tag, which is now stale.

Two successes or two 412s in a race, or a success in step 3 or 4, prove a defect. Errors prove nothing.
The store is safe once each step has passed 12 times, and 16 trials run at once. It is unreachable after
64 consecutive failures, or after 15 s without progress.

## How wide a race

| Writers on one key | SeaweedFS 4.18 answers the last one after (one run) |
|---|---|
| 2 | 2.0 s |
| 4 | 7.8 s |
| 8 | 35 s |

A wide race would time out on this correct store. Two writers are enough: on SeaweedFS 4.09, 1,000 of
1,000 single trials found the defect. The probe therefore races many keys with two writers each. A race
window much shorter than the network's jitter can still escape it; no finite test proves atomicity.

| Store, on loopback | Result | Median | Slowest |
|---|---|---|---|
| MinIO | safe, 100 of 100 | 88 ms | 125 ms |
| SeaweedFS 4.18 | safe, 10 of 10 | 4.0 s | 4.1 s |
| SeaweedFS 4.09 | unsafe, 100 of 100 | 125 ms | 187 ms |

These runs preceded the hedging below.

## A wrong first rule

The first version passed a race only when the loser got a 412. But S3 may answer a collision with 409,
and other stores with 429 or 500. A correct store that always did so would have stayed "unreachable"
forever. A race now passes when it has exactly one winner. Such a pass is weaker evidence, but errors
also make steps 3 and 4 inconclusive, so a faulty period runs more races before the result.

## Hedging slow trials

A write whose response is lost holds its trial for the 3 s timeout. Now a worker starts another trial
when one has taken 500 ms, and the slow one still counts. On the simulator with the `s3-standard`
profile, in one batch of 24 probes for each cell, on a busy machine (the slowest include JVM warm-up):

| Faults | Result, all 48 | Median / slowest, waiting | With hedging |
|---|---|---|---|
| None | safe | 0.75 / 3.0 s | 0.41 / 3.2 s |
| Those of `smoke.json` | safe | 1.4 / 4.4 s | 0.78 / 3.4 s |
| 50% throttled | safe | 1.7 / 6.1 s | 1.8 / 3.2 s |
| 20% unknown outcomes | safe | 6.6 / 13.1 s | 2.8 / 3.8 s |
| All of these, 10% 409s, no listings | safe | 13.2 / 25.0 s | 5.8 / 8.5 s |
| Outage | unreachable | 0.64 / 3.2 s | 0.54 / 1.8 s |
| No responses | unreachable | 6.1 / 8.0 s | 3.6 / 4.3 s |

Hedging has nothing to gain without faults, so the first row shows the noise between batches.

## Cleanup

The probe deletes its objects after its last write has ended. Deleting earlier would let a slow create
succeed a second time, and look like a defect. Five attempts were too few: at 50% throttling, 2 of 48
probes left their objects. With 20, none did.

A create that lands after the deletion still leaves an object of 57 bytes, as does a killed process. At
20% unknown outcomes that was 0.9 objects for each probe, and 3 with hedging. A later probe deletes those
that are an hour older than the newest listed one. That compares the store's clock with itself, and a
trial that was paused for over 10 minutes reports no defect, so this cannot cause a false refusal.
