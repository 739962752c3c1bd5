# Small calls with large replies or a wide fan-out ended servers

- Date: 2027-01-10

Models found these as testers. Each ended a server with `OutOfMemoryError`, without a fault:

| Concurrent calls | Heap |
|---|---|
| 20,000 `ListQueues` of 1,000 queues | 512 MiB |
| 500 `ListSchedules` of 4.2 MB, half of them forwarded | 256 MiB |
| 60,000 `GetQueue` of 64 partitions | 512 MiB |
| 30 completions, each with follow-ups to 10,000 new queues | 256 MiB |

**Cause.** A call reserved only about its own size. Nothing counted a listing of the catalog, or the command, timer and reply for each partition or queue lookup.

**Fix.** Both use the listing pool.

- The four listings of the catalog reserve their reply in the server that the client has called, which also bounds the replies on a peer link. The catalog reserves the real size until its commit. A listing of key policies shares the resident row there, and reserves nothing.
- `ListQueues` reserves its largest page. The other three reserve 256 KiB, within three quarters of the pool, and send that as `max_listing_bytes`. If the catalog's reply is larger, the server reserves the largest possible one and asks again.
- `ClientRequest.reserveFanOut` reserves 1,500 bytes for each command, before the first is sent. It covers the operations on a whole queue, listings and edits of messages, and the lookups of follow-up queues that are not cached.
  A fan-out may fill three quarters of the pool and counts as at most half, so a lone one always fits.
- The memory stays reserved until the last command has ended, although the first failure ends the attempt.

A change that is refused after the catalog's step gets `OUTCOME_UNKNOWN`, and its retry finishes it. Bounding the concurrency of one call's lookups was rejected: each further round needs a commit of the catalog, and the number of calls would still be unbounded.

The first version always reserved the largest reply. A model, as tester, found that four clients of an empty catalog then had 35 of 40 `ListLimits` refused. Reserving the size of the last reply was rejected, because the catalog can have grown since.

**Cost.** A list above 256 KiB needs a second command. For those, and for all lists below feature level 5, a server with a heap of up to 512 MiB runs 2 `ListSchedules` at a time, or one `ListLimits`. It runs 8 `ListQueues`. Others get `OVERLOADED`. A completion whose follow-up queues are cached reserves nothing.

**Tests.** The tests of listings, counts, purges and lookups in `CallReservationTest` fail without the fix, and `.concurrentListingsOfASmallCatalogSucceed` with the first version.
