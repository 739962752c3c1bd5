# Latency at a light load, against 0.4.0

- Date: 2027-01-10
- Summary: A cycle is as fast as in 0.4.0, or faster. Follow-ups in `packed` on S3 Express had become three times as slow, because the relays' interval ignored the store's latency.

`testing/simulation/run model --rate R --profile P` on the virtual clock, with 100 consumers at 50 cycles/s and 200 at 500. One seed; the window is 5 s, or 15 s for "Before".
The model has no [tick](../decisions/phased-loops.md), which a real server does not use below 15% of a core, or beyond 1 ms on S3 Express.

| Layout | Store | Cycles/s | Cycle p50, ms: 0.4.0 | Now | Follow-up p50, ms: 0.4.0 | Before | Now |
|---|---|--:|--:|--:|--:|--:|--:|
| `objects` | Standard | 50 | 464 | 425 | 467 | 434 | Unchanged |
| | | 500 | 460 | 432 | 490 | 473 | Unchanged |
| | Express | 50 | 81 | 78 | 204 | 201 | Unchanged |
| | | 500 | 84 | 84 | 232 | 231 | Unchanged |
| `packed` | Standard | 50 | 371 | 328 | 401 | 373 | 386 |
| | | 500 | 203 | 171 | 239 | 303 | **295** |
| | | 2,000 | 212 | 176 | 316 | | 326 |
| | Express | 50 | 65 | 65 | 181 | 176 | 67 |
| | | 500 | 35 | 37 | 56 | **163** | 53 |
| | | 2,000 | Did not end | 39 | | | 82 |

Real servers at 50 cycles/s, both releases side by side with only the C1 compiler, one run of 25 s. Two earlier attempts with four clusters on seven cores stalled for seconds in both releases, and are left out.

| p50 / p99, ms | `objects`: 0.4.0 | Now | `packed`: 0.4.0 | Now |
|---|---|---|---|---|
| Standard: cycle | 455 / 697 | 433 / 613 | 360 / 580 | 357 / 565 |
| Standard: delivery | 408 / 706 | 399 / 690 | 346 / 620 | 337 / 617 |
| Express: cycle | 87 / 178 | 83 / 165 | 71 / 151 | 70 / 155 |
| Express: delivery | 160 / 405 | 159 / 403 | 145 / 358 | 62 / 161 |

0.4.0 paced each pair of shards, and at a moderate load most pairs were idle. [Links](../decisions/follow-up-path.md) pace each loop's relays to a shard, so they wait sooner.
"Let the interval of relays to shards follow the store's latency" replaces the 30 ms for each busy link by the log's own interval, which is the same on S3 Standard.
On S3 Express it costs commands: 12.8 a cycle instead of 10.6 at 500 cycles/s, against 13.8 in 0.4.0.

**On S3 Standard, a follow-up at 500 cycles/s is still 56 ms slower than in 0.4.0,** for 0.86 writes a cycle instead of 2.04.
`objects` keeps its aligned interval of 300 ms on any store, because each relay there costs an object.
