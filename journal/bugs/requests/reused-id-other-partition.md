# One generated request ID added two messages

- Date: 2027-01-09

A model found it by reading, and a script confirmed it: two enqueues with one generated ID named different partitions, and both were applied.

Records are kept by partition. An ID that the caller chose was first reserved in its home partition, which reports the conflict, but a generated one was trusted to be unique. Now every enqueue
that names a partition or has unique IDs is reserved there. That costs it a second write, in sequence, unless it goes to its home partition anyway.

Later testers found the same cause in a dequeue that names a partition, in `ConfigureQueue`, whose record is in the catalog, and in `Complete`, whose record is in the key's root.
A dequeue and a configuration with a chosen ID now reserve it too. The dequeue costs one more write unless it names its home partition, and the configuration two; both need that partition to be available, unless it is damaged.
A client that follows a `hint_partition` must use a new ID. A configuration's reservation ignores its settings, so that the catalog reports [that conflict](../java/java-repeated-update-conflicts.md).

`RequestIdTest` shows the fixes, and expects the failures below. Each needs a caller that sends different requests under one ID, which no library does.

| Open case | Attempt | Result |
|---|---|---|
| `Complete` | The same reservation before a completion with a chosen ID | The conflict was reported, also on real servers. But a completion then waited for a stalled partition while its lease ran out, and `ResumptionTest` exceeded its limit with 4.4 s after a server's stop. `StaleProbeTest`, `OrderAndLimitTest` and `RelayMemoryTest` failed too. Undone |
| `Ack`, `Nack` and `Extend`, which are recorded only where their receipts point | The same reservation before each call with a chosen ID | The three conflicts were reported, but `ResumptionTest` found messages that were never acknowledged. Undone |
| The same three | That reservation, unless a plain message's receipt names the home partition | The conflicts were reported, and `ResumptionTest`, `StaleProbeTest`, `OrderAndLimitTest`, `RelayMemoryTest`, `GraceAfterFaultTest` and `ReceiptTest` passed. But while the simulated store did not answer for the partition's root, a task's `Extend` got `OUTCOME_UNKNOWN` after 10 s, and its 5 s lease was lost. Without the reservation, each took under 100 ms. Undone |
| A generated ID, in an enqueue with `partition_count`, a dequeue that names a partition, or a configuration | The same reservation for every enqueue and dequeue | The conflicts were reported. In the first 10 s of the job cycle's model (7,500 cycles a second, `packed`, 6 servers, virtual clock) the rate held, but the busiest loop rose from 22% to 60%, and the cycle's p99 from 527 to 1,223 ms. Not kept |

A queue that has grown by itself has partition 0 as its only home, so with the second attempt one loop would limit its rate, and one stalled root would stop all of its partitions. That overload was not measured.
A complete fix needs reservations in roots that depend on the ID alone, and still makes each call depend on a second root.
