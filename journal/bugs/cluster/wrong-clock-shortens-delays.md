# A restart with a wrong wall clock shortened delays

- Date: 2027-01-09

The documents admitted it for a clock that is ahead. A model, as tester, showed it on a real server for one that is behind: a message with a delay of 50 s came after 0.5 s.

**Cause.** A server without peers took the cluster time from its wall clock. One that was ahead ended the stored delays. With one that was behind, the cluster time jumped forward at the load of each root with a later time,
which shortened the delays that had begun since the start.

**Fix.** From feature level 3, `clocks` has the cluster time, as a lower bound for the next start. A server without peers also lists the object that it has just written, whose modification time shows the store's clock (`StoreClock`).
If its own is ahead of that, it takes the store's. That left [a lag that counted as downtime](restart-recovers-clock-lag.md).

**Cost.** One listing at a start without peers, for which the server waits at most 1 s. A clock that is behind, the store's included, makes delays longer by at most the time without servers.

## What remains

- If that listing fails or lags, nothing tells a wall clock that is ahead from time without servers. Not counting that time would prolong every delay after each restart on such a store.
- The saved time is up to 1.5 s old, or older if its reads are stale. With a clock that is behind, a new delay can lose that much.

**Test.** `ColdStartClockTest` shows the fix, and the first remaining case.
