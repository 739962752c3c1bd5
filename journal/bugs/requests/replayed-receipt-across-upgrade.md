# A retry across an upgrade returned another receipt

- Date: 2027-01-09

A model saw this as a tester, across the upgrade from 0.1.0: the retry of a dequeue returned the same deliveries with other receipt strings. Both were valid.
[The queue's digest](../queues/receipt-of-other-queue.md) had added the same difference to the upgrade from 0.3.0.

A replay built its receipts with every field that its own release knows. Now the request record decides. It says whether the receipts have the digest, which they get from feature level 3, and a record of format 1 gives receipts
without a generation. The flag takes 2 bytes. Until level 3, receipts keep the weak binding to their queue that 0.3.0 verifies.

A record of 0.2.0 cannot be told from one of 0.3.0, so a retry across that upgrade still gains the generation. Omitting it below level 2 would only move the difference to the upgrade from 0.3.0 servers at level 1.

`ReplayedReceiptTest` fails without the fix.
