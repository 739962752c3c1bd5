# ListMessages refused its own page token with 1,024 partitions

- Date: 2027-01-10

A model found this as a tester. The token had 8,244 characters, and the limit was 8,192.

**Cause.** A token has each partition's last sequence number, which takes 6 bytes. The limit assumed 256 partitions, but `packed` has up to 4,096.

**Fix.** The limit covers 4,096 partitions. A token above the old limit has the numbers as differences from their maximum. Shorter tokens keep their form, so a server of 0.5.0 reads all that it read before, and refuses the others.

**Still open.** With 4,096 partitions, the token can exceed the 16 KiB of an HTTP request's URL. gRPC has no such limit. Rounding the numbers is unsafe: a higher one hides a message that moves to a partition already listed, and a lower one hides present messages.

**Cost.** Each partition is sent up to 24 KB of numbers, which the listing reserves.

**Tests.** `MessagePageTokensTest`, with an expected failure for the open part.
