# A lost group that got only duplicates finished early

- Date: 2027-01-10
- Summary: After a recovery, a duplicate unique ID now joins its group, so a group that was lost and created again waits for the originals in partition 0.

A rollback lost a group's root, but not its queue. The scheduler repeated its calls, every enqueue was a duplicate, and a duplicate joined no group. The new group had no member, and finished at its close while the task still waited.
A model found that by reading, and `GroupLifetimeTest` confirmed it.

| Option | Result |
|---|---|
| A duplicate joins its group if the partition has counts of that name from before the recovery | Chosen. The join adopts the stored messages, as for a new message, and a bucket without a recovery pays nothing. |
| Refuse each grouped duplicate from before the recovery | Not built. It would also refuse a second scheduler's repeat of a run that had finished. |

Four cases remain, each with an expected failure in `GroupLifetimeTest` or `GroupUpgradeTest`:

| Case | Why it remains |
|---|---|
| The lost group has messages in other partitions | Only its lost root listed them |
| A recovery below feature level 4 | Groups of 0.4.0 store no generation, so those from before and after the recovery look the same |
| Two groups from before level 4 share a unique ID | The ID has no stored group |
| 0.4.0 cancelled the earlier stage | It counted no removal. The test removes that count from the stored roots. |
