# A group fails when its work was not done

- Date: 2027-01-10
- Summary: A group with a removed message ends as failed, in the one commit that used to finish it, and passes that on to the groups that wait for it.

## Problem

A model that tried 0.4.0 as a user got a report after 0 of 6 tasks from a purge, and a publication after 0 of 2 from cancelling the first of two stages. `finished` meant only that no message was left.
`groups.md` had chosen that, because the two alternatives that it saw were waiting for ever and cancelling other queues' tasks.

## When a group fails

| Option | Result |
|---|---|
| At the first removal, like a cancel | Not built. One deletion would remove messages in other queues that nobody asked to remove, and a scheduler's next enqueue would be refused. |
| At the first removal, but it keeps delivering | Not built. Its failure follow-ups, such as a cleanup, would run beside its tasks, and the group would need a second kind of end. |
| When it is closed and empty | Chosen. The confirming round already proves that the counts are final, and one commit selects one list of follow-ups. |

The price is a late alert: a failing group with a dead letter waits like any other. So the status has its `reason` from the first removal on, and a cancel still ends the group.

Cancel follow-ups do not wait for the group's end, which an earlier stage that is still open can delay for days. They go out after the first round that finds no stored message, so no task of the group runs then.
Follow-ups for failure or cancellation cannot name a group: that group would wait for a message that success never sends.

## Each way to leave a group

| Way | Counted as |
|---|---|
| Purge, deletion of a queue or a message, cancel | Removed |
| Deletion with `skip` | Skipped. A purge has no `skip`: the operator names what the report may lack. |
| An earlier stage fails or is cancelled | One added and removed message, in the commit that ends its hold. Later stages follow by the same rule. |
| Dead or damaged message, or follow-ups that were lost in transit | Pending, so the group does not finish |
| A rollback of any part of the store | Every group that had not ended at the `recover` fails. Comparing a member's added count with the home's copy was built twice (681995a1, 6ebe1930). A model that tested it hid the loss with later enqueues, and then by rolling back the home. |
| A duplicate unique ID | Refused; see `duplicate-in-another-group.md` |

## The upgrade

A failed group is stored in the phase `CANCELLED` with a flag. Below feature level 4 the flag is left out, so the group ends as cancelled. Leaving it closed until level 4 was rejected: its home can move to a server of 0.4.0, which would finish it.
An earlier group fails also for a removal from before the upgrade, since nothing says whether its operator meant to skip.

Level 4 became active 35 s after the last server's upgrade, and a group that was created meanwhile was never inherited. A home now answers a creation with `UNAVAILABLE` while the level is not active and it has had no heartbeat of an older server for 1 s. Judging that by the member list failed its test: a server's copy of the list still had the old servers 3 s after a restart.

## What was not changed

Creating a cancelled group again returns its status, so a rerun under the same name gets no error. An error would be clearer, but 0.4.0 promises the status, and second schedulers rely on it.
The status has the `reason`, the CLI prints it to standard error, every enqueue is refused or reported as a duplicate, and no report starts.

## Checks

The simulation's workload now inherits, skips and sets all three lists. In 250 seeds without a violation, the servers counted 278 finished and 13 failed groups.

| Planted bug | First failing seed |
|---|--:|
| `group-cancel-enqueues` | 1 |
| `group-finishes-after-removal`, `group-follow-ups-of-two-ends` | 3 |
| `group-not-inherited` | 104 |
| `unique-id-in-other-group` | 110 |
| `group-stage-released` | 153 |
