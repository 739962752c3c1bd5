# A duplicate in another group is refused

- Date: 2027-01-10
- Summary: A unique ID stores its message's group, replies list duplicates, and a duplicate that names another group fails its request.

## Problem

A dropped duplicate looked like a stored message, and counted in no group. A rerun with the IDs of a cancelled run got six message IDs, ran no task and started its report. Of two groups that needed one task, the second finished before it.

| Option | Result |
|---|---|
| The second group waits for the first message | Not built. A message would need a list of groups, and the ID would need to know where its message is and how it ended. |
| A cancel frees its group's IDs | Not built. It helps neither two live groups nor a purge, and a second scheduler would restart a cancelled run's tasks. |
| IDs are scoped to their group | Not built. It silently runs a task twice that the caller asked to run once. |
| Refuse the request | Chosen |

The code is `INVALID_ARGUMENT`. A scheduler may take `GROUP_CLOSED` to mean that another one has done the work, and go on to close an empty group. The libraries of 0.4.0 would not know a new code.

Follow-ups still have no `unique_id`. A completion commits at its key before the destination sees it, so nothing could refuse a duplicate, and dropping it would bring this bug back.

## IDs without a stored group

Those from before feature level 4 last for up to 14 days. Refusing each such duplicate that names a group would stop a scheduler that resumes its own run across the upgrade. So it is refused only if its group cannot be the original's:

- The group was created at level 4, and so after the ID.
- Or partition 0, where every enqueue with an ID commits, has added no message to the group.

The first version learned both from the partition's own counts, and so accepted any group that had ended. Seed 1171 of the simulation found that; the reply to a join now has the group's level.

That leaves one case of the bug: a group from before level 4 that has had an enqueue in that partition, and shares an ID with another group. Its duplicate is reported, but accepted. `GroupUpgradeTest` has the other cases.
