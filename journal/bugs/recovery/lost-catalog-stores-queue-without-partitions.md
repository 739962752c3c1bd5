# A queue without partitions ended every server that it reached

- Date: 2027-01-10

A model, testing the operator's tools, lost the endpoint with the catalog and recovered the bucket. A surviving group then sent its failure follow-up to a queue that had never had a message. Each dequeue of that queue ended its server with a division by zero.

**Cause.** The partition asked the catalog to open it. That rule assumed an existing entry, and stored one with partition counts of 0. Normally the completion or the group has created the queue.

**Fix.** The two commands that extend a queue create it first, and the two that resize it ignore an absent one. `QueueRoutes` reads a stored count of 0 as 1, so the entries that 0.5.0 has stored work, in the catalog and in partitions.

**Cost.** None.

**Test.** `RecoveredPipelineTest.followUpCreatesItsQueueAfterTheLossOfTheCatalog` and `queueThatRelease05StoredWithoutPartitionsWorks`.
