# The store's clock from its Date header

- Date: 2027-01-10
- Summary: A starting server checks its wall clock against the Date header of the store's responses, not against listings.
- Supersedes: corrected-clock-shortens-delay.md, fast-clock-without-saved-time.md, fast-clock-after-restore.md, wrong-clock-shortens-delays.md

## Problem

A server without peers read the store's time from the modification times in listings. Four expected failures of `ColdStartClockTest` showed delayed messages coming early: when listings failed,
after a restore, at a new address before the first save, and after a slow clock was corrected. The last arose because a backup rewrites `clocks`, and so changes its modification time.

## Fix

Every HTTP response has a `Date`. The adapter continues the first endpoint's on the monotonic clock, and `clocks` stores it beside the cluster time from feature level 4. The downtime is the smaller of the two clocks' differences, so constant offsets cancel.
A backup carries that reading to its restore. `StoreClock`, its listings, its read of the catalog and its wait of up to 1 s are gone.

A bucket without a saved time takes the wall clock, unless that is over 30 s ahead of the store's.

| Option for that case | Verdict |
|---|---|
| Always the store's clock | Failed in an earlier attempt: with a store that is 20 s behind, a new delay of 30 s ended after 19.8 s |
| The catalog's cluster time, as before | Needs its modification time, and so a listing |
| **A margin of 30 s** | Chosen. It concerns only a bucket's first 2 s, the first start after 0.3.0, and backups from below level 4 |

## What remains

Delays end early if the servers' clocks and the store's are both ahead, if a proxy removes the header, or by up to 30 s in the case above. `restartWithTheStoresClockAheadTooKeepsAnExistingDelay` is expected to fail.

**Tests.** The four expected failures now pass. Both simulators send the header, and `clock_offset_millis` shifts it.
