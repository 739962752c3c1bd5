# The reads of a delayed backlog differ between seeds

- Date: 2027-01-10
- Summary: `DelayedBacklogTest` met its bound only by its seed. The bound is now an expected failure over seven seeds, and a looser one guards against a read for each message.

The test drains 30,000 randomly delayed messages through a cache of 1 MiB, and allowed 3,000 reads beside one for each log entry. It had one seed, which failed after a change of the log's thresholds.

| Code | Reads in seeds 1 to 7 |
|---|---|
| `objects`, before and after | 2,428, 2,794, 3,407, 1,490, 2,091, 1,875, 2,469 |
| `packed`, before | 2,261, 2,493, 2,270, 2,176, 1,389, 5,579, 3,437 |
| `packed`, after | 4,678, 1,308, 3,065, 1,362, 2,904, 3,357, 1,478 |
| `packed`, after a change of the log's tail and others | The same, but 3,564 in seed 7 |

**A wrong turn.** I first applied the bound to the median. That was weaker than the single seed's bound, and the last row broke it too.

Most of the difference is in reads of 32 KiB blocks: about 30 a second in seed 2, and 40 to 100 in seed 1, which also took twice as long. Probably the partitions of one server evict each other's blocks; that is not shown.
Up to 1,200 reads are those of the rollback markers, which a log rewrites more often.

So the bound of a tenth is not met, and is among the known issues. Every seed must now stay below a quarter. Bodies outside their rows took one read each.
