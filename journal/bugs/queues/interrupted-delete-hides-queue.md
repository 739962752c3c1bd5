# An interrupted `DeleteQueue` hid a queue that was in use

- Date: 2027-01-09

A model found this as a tester. The store's reply to the catalog's write came after the call's timeout, and nobody retried. Later enqueues succeeded, but `GetQueue` answered 404 and `ListQueues` was empty.
Two leads had the same cause, and tests reproduced both: an interrupted `ConfigureQueue` left the partitions on their old settings, and a task that failed after a deletion was delivered from a queue that did not exist.

Only the client's call told the partitions of a changed entry. A partition that still had the old one stored new messages without creating the queue again.

- The catalog now keeps a resident copy of a configured or deleted queue's entry, and `QueueAnnouncer` sends it to the partitions until all have committed it. Earlier releases keep that row and ignore it, so it needs no feature level.
- `GetQueue` asks the partitions of a deleted queue too, and reports the queue while messages wait in it. That also repairs a queue that 0.3.0 has left hidden.
- `QueueReopener` creates the queue again if messages stay in a deleted queue for 30 s.

The purge is deliberately not finished in the background. It removes all of a partition's messages, so it would remove those that were acknowledged after the deletion's deadline. An interrupted deletion
therefore ends as a visible queue with default settings, and its caller retries or deletes again. A retry that comes after those 30 s purges the queue, but leaves it listed.

Each `ConfigureQueue` and `DeleteQueue` costs one more commit on every partition and one on the catalog, a second later.

The four tests of `QueueAdministrationTest` on interrupted calls and on a task in flight fail without the fix, in both layouts.
