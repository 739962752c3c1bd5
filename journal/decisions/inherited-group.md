# A follow-up inherits its task's group

- Date: 2027-01-10
- Summary: The task's partition puts its group into the follow-ups at the hand-over, for 2 µs and no call.

## Problem

A follow-up without `group` left its task's group, so the report started before it had run. That was the default in every client, and Java's `addTask` could not name a group.

| Where to inherit | Result |
|---|---|
| In the libraries | Not built. Plain HTTP, `work` and the libraries of 0.4.0 would keep the bug. |
| In the frontend, from the receipt | Not built. A client can edit a receipt, so each completion would have to ask the partition first, as one with an explicit group does. |
| In the partition, at the hand-over | Chosen. It has the task's true group, and counts the follow-ups in that commit anyway. |

The frontend stores only the indexes of the follow-ups with `no_group`. Whether a group is inherited is fixed at its creation and reaches each partition with its join, so a run that spans the upgrade follows one rule.
`no_group` waits for feature level 4, like every new stored field.

## Cost

No store request and no call is added. A task without a group pays one test for an empty string. Otherwise the partition encodes the follow-ups again.
These are the CPU times of `GroupFollowUps.inheritGroup` in a loop, with bodies of 1 KiB, in three rounds after two for warm-up, on a heavily loaded Xeon:

| Follow-ups | Inheriting, µs | With an explicit group, µs |
|--:|---|---|
| 1 | 2.2, 2.3, 1.9 | 0.32, 0.26, 0.30 |
| 100 | 79, 77, 80 | 0.40, 0.42, 0.29 |

Setting the group in each run's traits, without decoding, would be faster, but needs a second path for runs that mix inheriting follow-ups with others. The whole job cycle was not measured again.
