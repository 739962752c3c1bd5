# The transfer window restricted a link that was not full

- Date: 2027-01-10

A model found it as a tester of the fix for [concurrent transfers](concurrent-transfers-never-finish.md). No release has it. The figures are from real processes on a busy machine; the last column is one run in each layout.

| Store, with no shared limit | Load | 0.5.0 | With the bug | Now (`objects`, `packed`) |
|---|---|---|---|---|
| 2 MB/s for each connection | 400 writes of 900 KB | 390 succeed | 138 | 391, 391 |
| 1.2 MB/s for each connection | 84 writes of 3 MB | 74 succeed | 12 | 77 (one `OVERLOADED`), 77 |
| A latency of 400 ms | 240 reads of 900 KB | 6.7 s | 32 s | 5.4 s, 5.1 s |

**Cause.** `TransferWindow` shrank after every slow transfer, without evidence that concurrency had made it slow. Its target adapted only to a lone transfer of at least 1 MiB, never fell below 1.4 MB/s, and took its latency from small requests, which may be rare.

**Fix.** The window keeps a baseline: the duration of uncontended transfers of any size, relative to a fast store. The limit grows while transfers take less than 1.5 times that, and about doubles in each round while they take no longer than the baseline.
The first transfer sets the baseline even with contention, and a timeout discards it. The limit grows only so far that no transfer would time out if the link were full.

**Cost.** On a full link of 20 MB/s, 14 writes of 50 MB still take 35 s and 16 reads 40 s, and no byte is sent twice. By reasoning: if a server's first transfers fill a slower link, the window settles at up to 12 MiB, so chunks are further apart until uncontended transfers correct the baseline.

**What remains.**

- A server starts with 8 MiB, and a store that suddenly gets slower first shrinks the window. On a store that is slow for each connection, a burst can get `OVERLOADED` for those few rounds.
- Once the window is down to one chunk of 4 MiB, it stays there while a connection carries less than about 1.25 MB/s. A second chunk would make both time out if the link were the limit.

**What failed.** A target of at most half the adapter's timeout leaves almost no growth at 1.2 MB/s, so the bound is now on the growth. Rejected by reasoning: the minimum duration as the baseline, since on a store with variable latency most transfers would miss it.

**Tests.** In `SlowLinkTest`: `concurrencyGrowsWhileItRaisesThroughput`, `firstBurstToADistantStoreIsNotRefused` and `concurrencyGrowsOnTheSlowestConnections`. `concurrencyRecoversOnTheSlowestConnectionsAfterAnOutage` is expected to fail.
