# A damaged value failed every backup after it had been replaced

- Date: 2027-01-09

A model, testing the operator's tools, damaged one value in a segment of a `packed` bucket, and had the holder replace it as the runbook says. Every key was readable, but `backup` still exited with 1.

**Cause.** A backup copies whole objects and verified their envelopes' checksums. Those also cover replaced values, which stay until most of their segment is dead.

**Fix.** For an item or a segment that fails that checksum, the backup verifies each range that its root still references, by the range's own checksum. If all are readable, it copies the object
with a new envelope checksum, and warns. That also covers a block with [one damaged byte](../store/damaged-root-blocks-shard.md). Damage to data in use still fails the backup.

**Cost.** A few seconds, and further scans of its root, for each damaged object.

**Test.** `BackupSourceTest.damagedSegmentFailsABackupOnlyUntilItsValueIsReplaced`.
