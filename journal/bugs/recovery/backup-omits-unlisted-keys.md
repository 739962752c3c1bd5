# A backup omitted the keys that a listing lacked

- Date: 2027-01-09

The documents admitted that `backup` finds the keys of `objects` by listing. A model, testing the operator's tools, made listings lag by 90 s. Backup and restore exited with 0, and none of 10 checkpoints survived.
Reading showed the same for closed partitions, which hold a deleted queue's unique IDs and the records of recent requests.

The backup now also takes every name in the index roots and the partitions' name logs, which it confirms by CAS. They have each key that was acknowledged since feature level 2. To stay within its heap, it
scans the index once for each 3 million names, at most 16 times. For each queue it confirms partitions above the span until one is absent; a closed partition has always committed, so there is no gap.

That costs a second read of the index and of the partitions' resident rows, and one empty root for each queue. Keys that a listing omits are copied 64 to a part, since their sizes are unknown.

A key that was last used before feature level 2 has no record but its own root, and the servers' scan for such keys is a listing too. So for a bucket that began before that level, the backup creates a marker under
each prefix, and waits until it is listed. That covers any lag. A listing that shows the marker and omits an older key cannot be detected by any means, and refusing all such buckets would leave them without a backup.

A second attempt found no other source for such a key's name. Release 0.2.0 wrote it to no other object, its root's name is a 128-bit digest that cannot be enumerated, and no count of keys was kept. So every request that
a backup can make gets the same answer as from a bucket that never had the key. Further listings help only where the omission ends, which the wait already covers. Acquiring the key once adds it to the index.

`BackupSourceTest` shows the three cases. The backup now also [waits for the scan](backup-before-key-scan.md).
