# A backup trusted one listing for the keys of old releases

- Date: 2027-01-10

This was a known issue with an expected failure, from a model's test of the operator's tools. In `objects`, a backup silently omitted a key of 0.1.0 or 0.2.0 that its listing lacked.

**Cause.** Such a key has no record but its own root, until the servers' scan has put it into the index.

**Fix.** `backup` refuses until all index roots have ended that scan. It then has each key that either the scan or its own listing has shown.

A bucket that has been recovered is not refused, although a recovery starts the scan again. Its index is normally complete, and an operator must be able to move the data off a faulty store before any server runs.

**What remains.** A key that every listing omits, at the scan and at the backup, is still left out. [No request can tell](backup-omits-unlisted-keys.md) that bucket from one without the key.

**Cost.** This release cannot back up an `objects` bucket of 0.2.0 before its upgrade. Use the `backup` of 0.5.0, or copy the stopped bucket.

**Test.** `BackupSourceTest.backupWaitsForTheScanForOldKeys`. `backupHasAnOldKeyThatEveryListingOmits` is the expected failure for the rest. The test of lagging listings used a bucket that is now refused, and uses one that has lost its index. `BackupCommandsTest` recovers its bucket first, to keep its keys of format 1.
