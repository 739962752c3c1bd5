# One generated request ID added two messages

A model found it by reading, and a script confirmed it: two enqueues with one generated ID named different partitions, and both were applied.

Records are kept by partition. An ID that the caller chose was first reserved in its home partition, which reports the conflict, but a generated one was trusted to be unique. Now every enqueue
that names a partition or has unique IDs is reserved there. That costs it a second write, in sequence, unless it goes to its home partition anyway.

Two cases remain, and each needs a caller that sends different requests under one ID, which no library does. One is an enqueue with a generated ID that is routed by its `partition_count`. The other is a dequeue that names a partition.
The same reservation would fix them, and I tried it for enqueues. The conflict was reported. In the job cycle's model at 7,500 cycles a second (`packed`, virtual clock), the rate held, and the median cycle rose from 227 to 332 ms.
I did not keep it. A queue that has grown by itself has partition 0 as its only home, so every enqueue of the libraries would pass through one loop, and past the windows that keep [a sudden load](sudden-load.md) from collapsing it.
I did not measure that overload. A complete fix needs reservations in roots that depend on the ID alone. `RequestIdTest` expects both failures.

`RequestIdTest.enqueueWithAReusedGeneratedIdConflictsWhateverPartitionItNames` shows it.

A later tester found a third case with the same cause. `Complete` records its ID in the key's root and `ConfigureQueue` in the catalog, so an enqueue that reuses either gets no conflict. `enqueueWithTheIdOfAConfigurationConflicts` is expected to fail.
