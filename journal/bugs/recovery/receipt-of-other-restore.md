# A receipt from the restore of one backup was valid in the restore of another

- Date: 2027-01-09

A model found it as a tester. Two backups of one bucket were each restored once. A nack with a receipt from the first ended the same message's delivery in the second.

Both restores have the same generation, and a plain message's sequence number and attempt repeat. [The offset that separates their tokens](restores-of-two-backups-repeat-tokens.md) was not in receipts.
Now it is. Backups of 0.3.0 have no offset, so [their open case](restores-of-old-backups-repeat-tokens.md) includes receipts.

`RestoredQueueTest.receiptFromTheRestoreOfAnotherBackupIsFenced` failed before.
