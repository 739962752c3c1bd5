# CPU overload fences healthy holders

- Date: 2027-01-09

**Fixed** by [waiting for the loops' progress](../../decisions/input-progress.md); the rest of this entry describes the bug. A model reproduced in the simulation a symptom of the [overload trial](../../measurements/overload-trial.md). No fix was tried, and the cause was not traced, so it may differ from the trial's.

**Test.** `CpuOverloadTest` runs three servers of one core in `packed`, with every [CPU cost](../../decisions/virtual-cpu.md) multiplied by 400 and no injected fault. Twenty holders renew leases of 5 s at a third of the TTL, each through one live server.
Then 1,000 producers enqueue for 20 s, and retry their open calls afterwards.

Six of seeds 1 to 17 fenced holders, one to four each. The test therefore tries up to 20 seeds and stops at the first that does, now seed 2. With three producers, seeds 1 and 2 fence nobody.

**Other loads.** Each ran once, with seed 1 and renewals every 1.6 s, for up to 150 s. Some runs ended early at a limit of real time.

| Slowdown | Producers | Layout | Servers | Slowest answer to a renewal | Fenced of 20 |
|--:|--:|---|--:|--:|--:|
| 100 | 1,000 or 3,000, without end | Both | 1 or 3 | 7 to 25 s | 0 |
| 200 | 3,000 or 8,000, without end | Both | 3 or 6 | 13 to 55 s | 0 |
| 200 | 3,000 | `packed` | 3 | 23 s | 0 |
| 200 | 3,000 | `packed` | 6 | 18 s | 1 |
| 400 | 1,000 | `packed` | 3 | 21 s | 1 |
| 400 | 1,000 | `packed` | 6 | 15 s | 0 |
| 400 | 1,000 | `objects` | 3 or 6 | 15 to 20 s | 0 |
| 400 | 3,000 | Both | 3 or 6 | 38 to 45 s | 0 |

So a late answer alone usually costs no lease. The two holders were fenced 24 s and 69 s after the last new enqueue.

**Limits.** `ModelClient` puts each call straight into a loop's unbounded queue, whereas a real server reads its sockets in turns.
