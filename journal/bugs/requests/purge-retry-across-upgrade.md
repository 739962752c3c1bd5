# The retry of a purge across the upgrade from 0.1.0 deleted later messages

- Date: 2027-01-09

A model found this as a tester. Release 0.1.0 applied a `PurgeQueue` or `DeleteQueue`, the bucket was upgraded, and the queue gained partitions. A retry with the same request ID then removed 12 of 16 later messages.

The catalog records a purge's span, so that a retry covers no later partition. Release 0.1.0 recorded no span, so the frontend used the present one, whose new partitions had no record.
A retry now covers only the entry's `initial_partition_count`, which the upgrade sets to the queue's count under 0.1.0. `RequestIdCheck` recognizes it by a record of format 1 in any partition. This costs nothing more.

A first fix looked only for a catalog record without a span. Its test passed, but the run with real servers still failed: 0.1.0 recorded a deletion in the catalog, and a purge or a redrive only in the partitions.

`QueueAdministrationTest.retryOfAPurgeThatFormat1HasRecordedSparesLaterPartitions` fails without the fix.
