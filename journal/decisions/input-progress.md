# A lease expires only after every loop has processed its input

- Date: 2027-01-10
- Summary: Heartbeats carry how far each server's loops have got. An expiry waits for that, for at most 30 s, and one pure function decides it.

## Problem

[CPU overload fenced holders](../bugs/leases/cpu-overload-fences-holders.md) in 6 of 17 seeds. Renewals skip admission, but wait in the task queue of each loop that they pass, and then time out.
Heartbeats run on the control loop, so they showed no stall. The conditions of an expiry were also spread over 15 classes in three packages.

## Options

The first three figures are from earlier prototypes, in which 30 seeds fenced 15 holders without a change.

| Option | Fenced holders |
|---|---|
| A late renewal is a stall | 8 |
| Late renewals are still applied | 10 |
| The lag of any server's least busy loop is a stall | 3 |
| Each server reports its oldest unanswered renewal | Not built. It is exact, but one root that cannot commit would delay the expiries of the whole cluster |
| Each loop must have processed its input up to the end of the grace period, plus five lags | 0 in 20 seeds. But a holder whose renewal timed out in a loop that was blocked for 12 s got no time to retry |
| **The same, and a lag of 1 s freezes the progress until 3 s after it** | 0 in 100 seeds (8d249e84, "Expire a lease only after every loop has processed its input") |

The progress counts against the end of the grace period, not the deadline: after an outage, the backlog arrives exactly when holders need their 3 s.
A probe is a task and then a timer, because Netty can run a task before it reads data that arrived earlier. An overdue row asks all servers for a probe at once, and does not wait for two ticks.
A relay reports the progress of the servers behind it. A server of 0.4.0 reports none, so only the lag of its least busy loop counts.

`ExpiryRule.computeEarliestExpiry` now takes all evidence as immutable values. The older conditions are unchanged.

## Bound

The rule delays an expiry by at most 30 s. In the 100 seeds, a dead holder's key was free 25.5 to 49.7 s after its deadline, with a median of 33.5 s; the rest is commits and reads in the same loops. The test allows 60 s.
With three producers it took 1.7 and 1.9 s. A loop that has been blocked for 60 s no longer counts.

## Cost without an overload

`ResumptionTest.deliveriesExpireOnTimeWhenServersAreAdded`, with tasks in `packed`, has a limit of 3,000 ms. Other random sequences than the test's own gave these delays:

| Version | Sequences | Median, ms | Over the limit |
|---|--:|--:|--:|
| Before | 100 | 2,735 (of 30) | 0; the highest is 2,969 |
| First version | 30 | 2,965 | 7 |
| The timer polls from the end of the grace period, not from the deadline | 30 | 2,793 | 1 |
| A check is repeated for 200 ms, because it skips a peer with a heartbeat in flight | 100 | 2,783 (of 30) | 4 |
| The first poll comes after 2 ms, not 10 | 100 | 2,763 | 3; the highest is 3,060 |

I had overlooked that a row which is 2.5 s overdue was polled only every 200 ms. About 30 ms remain: one round of probes and heartbeats, before three commits whose latency varies by more than that.

## Handshakes

In one of two runs of [the split fleet](one-side-serves.md) in `objects`, 20 healthy jobs were still interrupted. A run at 0.22 of that size interrupted none, so the cause was not observed.
Reading found a gap that fits: 10,000 clients reconnect, and their TLS handshakes wait in a queue that no probe passes. The age of the oldest now counts as lag (5661ad09, "Count the wait for a TLS handshake as a loop's lag").

## Outages of writes

An idle cluster writes only `clocks`, so a failed write of it is now a stall, which heartbeats pass on. Three attempts at a definition came first:

| A stall is | Result |
|---|---|
| An error, or a write of over 1 s | Missed a hanging store: the hedge succeeded just after the outage |
| Also a hedged write of over 600 ms | With writes of 900 ms, every write would be a stall, and delay all expiries |
| **Also an attempt without an answer after 600 ms, and three times the previous write's latency** | An outage of 1.4 s could still fall between two writes, which were 1.6 s apart |

They are now 1.2 s apart, which is the silence that counts as an outage elsewhere. That adds a third to these writes, about $2.70 a month at S3's price. A shorter outage can still go unnoticed.

## A long outage on real processes

`workloads/store-outage.json` with `--scale 0.4 --server-cores 2`, on a machine that builds and tests shared, so only for diagnosis. No run interrupted a job or had a violation.
Calls were unhealthy for 5.5 s after the outage in `packed`, and for 8.4 and 9.6 s in `objects`, where the target is 8 s. The servers used 80 to 100% of their CPU time while they caught up. That miss is not fixed.
