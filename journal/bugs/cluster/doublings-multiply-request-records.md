# Each doubling of the shard count doubled the request records

- Date: 2027-01-10

A model found this as a tester. A server with 27 MiB of records and a heap of 256 MiB was joined by a larger one. The count grew from 2 to 32, and servers exited with `OutOfMemoryError`.

**Cause.** A record did not name its key, so a move copied all records of its source, including imported ones.

**Fix.** From feature level 5, a shard's record has `key_tag`: its key's hash modulo the highest possible shard count, or 0 without a key. Every range's modulus divides that count, so a move copies exactly the records of its keys.
A record without a tag is copied as before; those expire 6 minutes after the upgrade.

The source keeps its records until they expire, because its log is append-only. So n doublings take at most 1 + n/2 times the memory, in place of 2^n times.

**Cost.** 2 or 3 bytes for each record in `packed`, and one hash of the key for each recorded command on a key. Their effect on throughput was not measured.

**Test.** `MovedRecordsTest` fails without the fix. It also repeats each request after three doublings, and after three halvings.
