# No server can tell downtime from a jump of every clock

- Date: 2027-01-10
- Summary: After a stop of all servers, "never early" and "downtime counts" conflict if every available clock is wrong. The servers keep counting downtime.

`ColdStartClockTest.restartWithTheStoresClockAheadTooKeepsAnExistingDelay` is expected to fail. This is an argument by a model, not a measurement.

## Two histories

A message is enqueued with a delay of 30 s, and all servers stop.

| | A | B |
|---|---|---|
| Time until the next start | 1 h | 1 s |
| The servers' wall clocks and the store's | Correct | Set 1 h ahead during the stop |
| A dequeue after the start must | Deliver: [delays advance while no server runs](../../docs/cluster.md) | Not deliver |

Nothing wrote to the bucket or the state directories in between, so their bytes and modification times are equal. So are the wall clocks and the `Date` headers. No peer ran, a new process's monotonic clock has an arbitrary origin, and
clients take their time from the servers. The server has equal inputs and must give different answers. Without a `Date` header it has one input fewer, and the same holds.

The host's boot ID and uptime do not separate them either. After a reboot they say nothing, and a virtual machine that was suspended for the hour of A has those of B. Trusting them would leave the cluster time, and every schedule, an hour behind.

## What this does not cover

- One clock that is ahead is [detected](store-date-header.md), unless the bucket has no saved time and the lead is under 30 s. There, a server that is 20 s ahead of a correct store has the same readings as a correct server with a store that is 20 s behind.
  A root's modification time would separate these, except after a restore. An earlier version read it from listings, which may be wrong, and was [replaced](store-date-header.md). So that case is open, not impossible: `restartWithClocksSlightlyAheadBeforeTheFirstSaveKeepsAnExistingDelay` is expected to fail.
  It needs a stop within a bucket's first 2 s, or data from before 0.4.0, or a backup from below feature level 4.

## The choice

Never counting downtime would keep "never early" in every history. But each outage would prolong every delay by its length, and the cluster time, which schedules follow, would fall behind for good.
Stops are ordinary, and a simultaneous jump of independent clocks is not, so downtime counts. On one machine that also runs the store, the clocks are not independent.
