# Concurrent backfills ended servers

- Date: 2027-01-10

A model found this as a tester. 100 concurrent backfills of 975 days, with bodies of 4 KiB, ended servers with a heap of 256 MiB. Some runs stored a catalog of 80 MB that no such server could load.

**Cause.** A backfill was admitted by its command's size, about 100 bytes, but adds up to 4 MB to the catalog's root. All of them went into one commit.

**Fix.** No backfill starts while the catalog has more than 2 MiB of uncommitted scheduled tasks. The check follows the queue's lookup, and a retry with a record passes it.
A limit on all tasks in the outbox was rejected, because one unavailable queue would then stop every backfill.

**Cost.** Large backfills run one for each commit, and the others get `OVERLOADED`.

**Test.** `CallReservationTest.concurrentBackfillsAreBounded` fails without the fix.
