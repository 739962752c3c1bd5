# A restore gave a dead holder's lease its whole TTL again

- Date: 2027-01-09

A model, testing the operator's tools, left a lease of 60 s unrenewed for 50 s, and then backed up and restored the bucket. The lease had 60 s left, where a restart on the original left 10 s.

A root's clock continues from its last commit by the readings in `clocks`, which the backup did not save. Copying that object would not help a change of layout, which merges roots of different processes, and a
restore could not tell its stale 404 from an older backup that lacks it. So the backup itself adds the elapsed time to each root's `clock_ms`, by the lower bound that the next server would use.

That covers deliveries, unique IDs and ended groups too, and needs no new field. It costs one more encoding of each root. A backup of release 0.3.0 still restores the time left at each root's last commit.

`BackupSourceTest.restoredLeaseKeepsItsRemainingTime` shows it.
