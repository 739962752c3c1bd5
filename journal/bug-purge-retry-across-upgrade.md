# The retry of a purge across the upgrade from 0.1.0 deleted later messages

A model found this as a tester. Release 0.1.0 applied a `PurgeQueue` or `DeleteQueue`, the bucket was upgraded, and the queue gained partitions. A retry with the same request ID then removed 12 of 16 later messages.

The catalog records a purge's span, so that a retry covers no later partition. A record of format 1 has none, and the frontend used the present span, whose new partitions had no record.
It now uses the entry's `initial_partition_count`, which the upgrade sets to the queue's count under 0.1.0. This costs nothing.

`QueueAdministrationTest.retryOfAPurgeThatFormat1HasRecordedSparesLaterPartitions` fails without the fix.
