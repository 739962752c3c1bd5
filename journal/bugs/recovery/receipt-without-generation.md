# A receipt without a generation was accepted after a recovery

- Date: 2027-01-09

The journal of recoveries admitted this, and a model listed it by reading. Releases before 0.3.0 put no generation into a receipt, and such a receipt was never fenced. After a rollback, attempt numbers repeat,
so it could acknowledge a newer delivery of its message.

Such a receipt is now current only if its token or its sequence number is above the generation's number floor, which proves that it was issued after the last recovery. In a bucket that was never recovered or restored, the floor is 0.
A receipt with a generation must now have exactly the bucket's.

The cost falls on a rolling upgrade from 0.2.0 in a bucket that was recovered earlier. If an old server delivers a plain message from before that recovery, and a new one gets the receipt, the answer is `FENCED` and the message is delivered again.
Fencing only from feature level 2 would avoid that, but a restored backup of 0.2.0 starts at level 1.

`RecoveryTest.receiptWithoutAGenerationSettlesOnlyAMessageFromAfterTheRecovery` fails without the fix.
