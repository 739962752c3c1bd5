# A receipt from before a change of the layout went to the wrong root

- Date: 2027-01-09

A model found this as a tester. After a restore from `packed` to `objects`, an earlier receipt got an internal error on every retry, from a division by the shard count of 0. In the other direction,
an `Ack` with `next` created a partition root in the `packed` bucket. A later restore could take that empty root for the partition, and lose the queue's messages.

The frontend routed a receipt by its `in_shard`, which describes the old layout. It now derives that from the queue's present routes. In `packed`, a queue from release 0.1.0 has partitions that are roots, which only its entry tells.
So a receipt without `in_shard` costs a lookup in the catalog there, if the server has not cached the queue.

A first fix only cleared `in_shard` in `objects`, and judged the stray root in `packed` to be harmless. It is harmless to the servers, but not to a restore.

`ReceiptTest.receiptFromTheOtherLayoutIsFencedAndCreatesNoRoot` fails without the fix.
