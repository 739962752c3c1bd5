# Retries, the budget and unknown outcomes in the Java client

- Date: 2027-01-08
- Summary: The Java client's retry budget and window, and what settles an attempt with an unknown outcome.

These choices come from reasoning and from scripted-server tests; the alternatives were not benchmarked.

## The budget must not starve a failover

A plain 10% budget fails in the case that matters. A client with 1,000 idle long polls has earned almost nothing, and when one
of three owners dies, a third of those polls can fail at once through a healthy server.

| Option | Why not |
|---|---|
| A free first retry for every call | Doubles the load for the whole of an outage |
| A reserve that follows the open calls | Calls that wait for a retry are open, so the reserve grows with the outage |
| Fail a call when the budget is empty | Turns attempts that one retry would settle into unknown outcomes |

The reserve is twice the peak number of attempts in flight. That number is small when failures are fast, and when they are
slow the timeouts bound the rate. A call without budget waits for the next window, up to its timeout. Retries after a lost
connection are exempt, since reconnection has its own backoff.

## The window outlasted the outage

That wait for the next window was most of the recovery time of `store-outage.json`. The servers answered again, but were nearly idle for 6 s, until the clients' windows ended together and
100,000 enqueues arrived at once. Whether a run passed depended on where in the window the outage ended.

An exhausted budget now allows a probe every 500 ms, and each retry that succeeds pays for ten more. Retries then continue only while one in ten succeeds. Resetting the budget at any success was
not built, because a partial failure would never limit them.

## What settles an unknown attempt

Only an answer that comes from the request records. At first `INVALID_ARGUMENT` and `TOO_LARGE` counted too, since "the first attempt
must have received them as well". A review disproved that: a file that changes after an applied upload fails its digest on the retry. "Every code that is not retryable" is the tempting rule, and is wrong: `UNAUTHENTICATED`, `PERMISSION_DENIED` and
`DATA_CORRUPTED` end a call without anyone having looked at the records.

A call lasts at most 3 minutes, of a 5-minute deduplication window. A streamed retry, or one in a suspended process, can last
longer, so no refusal settles a call after 4 minutes.

## Grants that arrive used up

The drift margin is 2% of `valid_for_ms`, which includes the wait. After a 60 s wait that is 1.2 s, more than a 1 s lease. A
grant with less than a third of its TTL left is therefore renewed before the caller sees it. If that fails, the wait continues.

## Partitions

Staying on a partition while it gives messages starves the other partitions when one is never empty and there are few
consumers. A consumer moves to the next partition after 32 dequeues; if that one is empty, the hint brings it back in one round
trip.
