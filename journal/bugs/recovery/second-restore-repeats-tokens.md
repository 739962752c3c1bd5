# A second restore of one backup repeated fencing tokens

- Date: 2027-01-09

The documents admitted it, and asked for `--min-generation`. A model, testing the operator's tools, restored one backup twice, and got the same token from both buckets. Each restore took the backup's generation plus one.

A backup now has a counter, `next-generation`, which a restore raises by CAS just before it publishes its format. A restore also starts at or above an alarm that it finds in its destination, or that the backup found in the
original: after a rollback, that may be the only record of a recovery. It confirms the backup's manifest by CAS too, so that a stale read cannot select a deleted backup in the same prefix.

So `restore` needs write access to its backup. Without that it fails, after the store's 2 minutes of retries, unless `--min-generation` is given; then it proceeds after the same wait.

Nothing that the command can reach records a restore of another backup of the same bucket, or a `recover` since this backup. [The wall clock covers a part of that](restores-of-two-backups-repeat-tokens.md).

| Option | Verdict |
|---|---|
| Take the generation from the wall clock | 8,191 generations last 22 years at one a day, and the restores of one incident share a day |
| A counter for each original bucket, outside the backup's prefix | It writes where the operator did not say, and misses backups in another store |
| Let each backup reserve a generation in the original | Daily backups would use them up, and an older backup would still get the lower one |

`RestoreGenerationTest` shows the fix.
