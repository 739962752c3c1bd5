# Two groups from before level 4 shared a unique ID

- Date: 2027-01-10
- Summary: A duplicate of an ID without a stored group is compared with its original, if the first partition still has that. The other ways in which a group finishes without its work have no evidence, except two.

A model had left it as an expected failure. The duplicate was reported but accepted, so its group finished without waiting for the original.

**Cause.** The ID's row from before feature level 4 has only the original's sequence number.

**Fix.** The partition looks the original up by that number (`MessageGroupSearch`), and refuses the duplicate if the message has another group.
The [earlier entry](groups-finish-after-rollback-or-upgrade.md) expected a scan of the backlog, but the scan of ready messages starts at that number. It ends after 64 steps, so that a repeat of a finished task cannot time out behind a large backlog.

**Cost.** Up to 64 paged reads for an enqueue that repeats such an ID with a group. These IDs last for at most 14 days after the upgrade.

**Test.** `GroupUpgradeTest.olderUniqueIdIsRefusedInAnOlderGroupWithItsOwnMessages`, which was the expected failure, now also with the original in flight or dead.

## What no server can fix

| Case | Why |
|---|---|
| The original has left its queue | In one history, group A has enqueued ID `a` and group B ID `b`. In another, they have swapped IDs. Once both messages are gone and the request records have expired, the rows and counts are equal. A repeat of `a` in B must be refused in the first, and accepted in the second, where 0.4.0 documents it. `olderUniqueIdOfARemovedMessageIsRefusedInAnOlderGroupWithItsOwnMessages` is expected to fail |
| A server of 0.4.0 finishes a group that has lost messages | If it owns the partition and the group, no newer code takes part in the removal or the end. It stops with feature level 4 |
| A rollback has lost the group and every member's record of it | The bucket then equals one in which the group was never created, and there its creation must succeed |

## What is open

Neither of these is impossible, and neither was attempted:

- The original has moved to another partition, or lies beyond those 64 steps. Finding it needs a search of every partition that outlasts an attempt. `olderUniqueIdOfAMovedMessageIsRefusedInAnOlderGroupWithItsOwnMessages` is expected to fail.
- After a rollback, a group under a lost name is created, closed and ended without a duplicate, before any surviving member has been loaded. `recover` would have to mark the names that members still count.
