# One generated request ID added two messages

A model found it by reading, and a script confirmed it: two enqueues with one generated ID named different partitions, and both were applied.

Records are kept by partition. An ID that the caller chose was first reserved in its home partition, which reports the conflict, but a generated one was trusted to be unique. Now every enqueue
that names a partition or has unique IDs is reserved there. That costs it a second write, in sequence, unless it goes to its home partition anyway.

Two cases remain, and each needs a caller that sends different requests under one ID, which no library does. One is an enqueue with a generated ID that is routed by its `partition_count`. The other is a dequeue that names a partition.
The same reservation would fix them. I did not try it: every queue that has grown by itself has partition 0 as its only home, so all enqueues and dequeues of the libraries would pass through one loop, which is what partitions exist to avoid.

`RequestIdTest.enqueueWithAReusedGeneratedIdConflictsWhateverPartitionItNames` shows it.
