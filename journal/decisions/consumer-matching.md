# Matching consumers to partitions without oscillation

- Date: 2027-01-08
- Summary: How the coordinator sends consumers to partitions without oscillation.

## Problem

The coordinator moved consumers by counts that were up to 400 ms old. When consumers were about 90% busy, it took those that were idle for a moment, their partitions
fell behind, and it moved them back.

## Options

A larger form of `MatchingStabilityTest`: 16 partitions on the virtual clock, one seed. Each cell is the delivery p99 in ms, with even traffic / a skew of 3 to 1.

| After an empty `next` | Coordinator | Busy: 36,000/s, 1,600 consumers | The same at 39,000/s | Scarce workers | Batches of 500 |
|---|---|---|---|---|---|
| Stay | Earlier: ages, reserves, evening out | 2,115 / 2,030 | 2,809 / 2,475 | 237 / 244 | 520 / 481 |
| Stay | Supplies unserved partitions only | 668 / 1,025 | 2,375 / 2,600 | 392 / 396 | 711 / 517 |
| Leave if another has waited 500 ms | The same | 1,351 / 738 | 2,288 / 2,363 | 353 / 305 | 622 / 618 |
| **Random partition** | The same | 471 / 432 | 3,133 / 1,817 | 225 / 270 | 485 / 443 |

I expected the third to win, since it has a restoring force. The plain random choice was better, and has no constant. At 39,000/s the consumers are nearly saturated, and no rule helps.

In the job cycle model, random choice alone lets a shard run out of idle workers now and then. So the coordinator still tops up a partition that has under half of an
even share, but only while no messages wait anywhere.

| Cycle p99 in ms, 8,000 cycles/s, free CPU time; 5 s intervals after the first ten seconds | Earlier | Random alone | **With the top-up** |
|---|---|---|---|
| `packed`, peak, two seeds | 389 to 489 | 415 to 481 | 396 to 427 |
| `packed`, 19,400 workers | 393, 454 | 639, 591 | 410, 401 |
| `objects`, batches of 1,000, two seeds | 765, 912 | 1,051, 851 | 785, 882 |

With batches the cycle p50 rose from about 403 to 423 ms. The earlier column also lacks the moves of messages.

## Mistakes

- The top-up first gave a p99 of 3 to 5 s with batches. I blamed the equal split of the spare consumers. In fact a supplied partition still looked short until its next report, so every
  match, 10 ms apart, sent it more. It now takes no part until it has reported again.
- I removed the balancing of busy consumers, except towards a partition without any. With 3.5% too few workers, nobody is ever idle and the whole deficit stays in a few partitions: on
  real servers the cycle p99 went from 6 to 40 s. Now one transfer every 500 ms goes to the longest backlog, if that takes more than a second plus twice the source's. In the model, with too few workers, the p99
  stays at about 1.4 times the p50 as the backlog grows.

Gone are the messages' ages and their extrapolation, the reserve of a busy partition, the two sizes of transfers, and the simulated effect of a transfer on its target.
