# After a restore of over 256 shards into `objects`, consumers missed partitions

- Date: 2027-01-09

**Found by** a tester, a model, on real processes. With 320 shards and 20,000 tasks, a consumer that followed `hint_partition` got 16,149, and then only empty replies.

**Cause.** The queue kept its 320 partitions, but a named partition is taken modulo the layout's limit of 256.

**Fix.** The restore stores such a span in `root_partition_count`, and the limit in `objects` is at least that. The span itself cannot be the modulus: it shrinks, and a retry must reach the partition of its record. Release 0.3.0 keeps the field.

**Limit.** A bucket that 0.3.0 restored lacks the value. A dequeue without `partition` reaches its messages.

**Test.** `LayoutConversionTest.consumerReachesAPartitionAboveTheLimitOfObjects`.
