# A receipt from the restore of one backup was valid in the restore of another

A model found it as a tester. Two backups of one bucket were each restored once. A nack with a receipt from the first ended the same message's delivery in the second.

Both restores have the same generation, and a plain message's sequence number and attempt repeat. [The offset that separates their tokens](bug-restores-of-two-backups-repeat-tokens.md) was not in receipts.
Now it is. Backups of 0.3.0 have no offset, so [their open case](bug-restores-of-old-backups-repeat-tokens.md) includes receipts.

`RestoredQueueTest.receiptFromTheRestoreOfAnotherBackupIsFenced` failed before.
