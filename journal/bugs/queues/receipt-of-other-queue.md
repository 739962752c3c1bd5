# A receipt acknowledged a message of another queue

- Date: 2027-01-09

A model found this by reading, and a script showed it: a receipt of `jobs-c0`, sent to `jobs-an`, removed the message there that had the same partition, sequence number and attempt.

Only `String.hashCode` of the name tied a receipt to its queue, and short names collide. A receipt now also has 64 bits of the name's digest, which `Receipts.decodeReceipt` verifies for every operation.
The checksum is unchanged and 0.3.0 ignores the new field, so receipts of both releases work on both during an upgrade. A receipt that 0.3.0 has issued or verifies keeps the old weakness.

A receipt is 18 characters longer, [from feature level 3](../requests/replayed-receipt-across-upgrade.md).

`ReceiptTest.receiptIsRefusedByAQueueWithTheSameHashCode` fails without the fix.
