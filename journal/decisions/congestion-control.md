# Congestion control for the store

- Date: 2027-01-08
- Summary: Each loop finds the rate that the store accepts with CUBIC, and paces a throttled prefix by itself.

## Problem

A new S3 bucket takes about 3,500 writes/s, and `objects` needs 20,000 at the peak. At 1/24 of both, the servers finished 19 cycles/s
where the limit allows 60, with 70 write attempts a cycle. `StoreGate` only switched between unlimited and 1.2 times the healthy rate.

## The controller

Each loop runs CUBIC on a rate, for reads and for writes. A window of requests in flight would confuse latency with capacity, and S3's limit is a
rate. The figures below are from `CongestionControlTest`: 12 loops on a virtual clock, against a token bucket.

| Version | Result |
|---|---|
| Decrease to the accepted rate when over 4% is throttled | It uses all of a real limit. But if 5% of requests get 503 *at any rate*, 10,000/s collapses to 2,850 |
| Stop decreasing once halving the rate has not helped | 7,777 in that case |
| Close a window after 125 ms if 16 requests were throttled | Throttled over 30 s at 6 times the limit: 10.5% to 8.7% |
| Return to 1.2 times the best known rate after such a verdict | One seed in three cascaded: a loop that guessed wrong pressed on, so the others guessed wrong too (10.5% throttled over 60 s, against 3.3% and 3.6%) |
| Return to less than that rate (chosen) | 7.8%, 3.6% and 3.3%, with the whole limit used. With half of all requests throttled at random, 2,900 of 10,000/s succeed, where the previous row had 3,500 to 3,700 |

In an outage each loop falls to about 12 requests/s of each kind. Two bugs kept it there afterwards: the outage's last window looked like a rate limit,
and a server that had just started knew no healthy rate to return to. In one run of `hot-lease.json`, the busiest 5 s had 1.40 times the healthy request rate.

## Spending the writes

The right rate was not enough. Partitions and item objects wrote as often as ever, ahead of the acquisitions, and dequeues took tasks
whose acquisitions then timed out. While writes are paced, partitions and items now wait 300 ms for more calls, deletions wait, and
`AcquisitionWindow` keeps tasks in the backlog.

Each row is one run of a shortened `new-bucket.json` (12 to 15 s of the peak) in `objects`, on a machine with a load average of 20 to 130.
The queue code was rewritten between the rows, so they do not isolate these changes.

| Version | Cycles/s | Throttled | Failed calls | Lost leases |
|---|---|---|---|---|
| The controller alone | 390 to 550 in the samples after the peak | not recorded | hundreds a second while draining | not recorded |
| With batching and the window | 1,038 over 50 s, of which the first 5 offered 800 | 6.4% | 0 | 0 |

## One throttled prefix

A bucket that has scaled limits each prefix by itself, but a loop had one controller for all sixteen. In `ThrottledPrefixTest`, another user exceeds one
prefix's limit while keys are acquired at 500/s, on the virtual clock:

| Keys of the other fifteen prefixes | p50, ms | p99, ms |
|---|--:|--:|
| One controller | 2,720 and 4,180 | 14,355 and 14,594 |
| The throttled prefix gets a scheduler of its own | 93 | 181 and 189 |

Sixteen controllers from the start were not built. In a new bucket each would see 18 writes/s, too few to tell 4% of throttling from none, and a renewal could not
overtake new work in another prefix. So a prefix is isolated only while at most half of those in use are throttled. It counts as throttled after two
such results among its last 17, because at the peak, random 503s would otherwise mark every prefix within seconds.

## Catching up after an outage

`store-outage.json` in `objects` stayed unhealthy for 10.4 s after the store returned. The counters of each second showed two causes:

- Only the slowest writes were still in flight when the outage began, and they succeeded. Servers measured 1,049 ms a write and gave up their shares, so their peers had to load those roots afterwards, at about 300 reads/s a loop.
  `LatencyMonitor` now ignores a period with more failures than writes.
- The limit that spreads the backlog counted as throttling, so every partition waited 300 ms for more calls. They no longer wait while the controller is catching up.

## The oscillation

In the second run the write rate oscillated between 1,300 and 10,000/s, with a period of 8 s. The likely cause: completions starve acquisitions, the window
shrinks, and the unused limit grows until the next wave. Slowing an unused limit's growth, with smaller decreases, gained nothing on the virtual clock and
still oscillated in a run that lacked CPU, so it was not kept. The hot lease fell to 2.9 grants/s, because a hand-over queues like any other write.

With prefix isolation, 30 s of the peak on a new bucket gave 1,227 cycles/s in `objects`, with 6.7% of the requests throttled and no failed call or lost lease. That is one run on a quiet
machine, stopped before it had drained. The oscillation remains, between 2,300 and 9,300 writes/s, but its mean of 3,630 uses the whole limit.

A whole run of d28eecb, on one machine of 8 cores, showed the cost: 1,123 cycles/s, a renewal p99 of 3.2 s, and one lapsed lease. A renewal waited behind its root's previous write, which was queued as new work.
That write now inherits the renewal's priority.

The model reproduces the oscillation (`--profile s3-new-bucket --rate-factor 0.3 --workers 2 --slowdown 0`). `AcquisitionWindow` fell to its minimum within one round trip, and grew by a fifth in each.
Meanwhile the unused rate limits grew to six times their share. One seed, seconds 10 to 60, with priority inheritance:

| Window's steps for each reply | An unused limit stops growing | Cycles/s: mean (range over 5 s) | Throttled requests/s | Worst completion p99 after 15 s, ms |
|---|---|---|--:|--:|
| +0.2, -1 | No | 1,284 (877 to 1,527) | 286 | 2,958 |
| +0.2, -1 | Yes | 1,323 (839 to 1,656) | 94 | 1,553 |
| +0.05, -1 | Yes | 1,389 (1,088 to 1,741) | 118 | 1,233 |
| +0.2, -0.25 | No | 1,290 (940 to 1,514) | 229 | 2,505 |
| +0.2, -0.25 | Yes | 1,439 (1,308 to 1,495) | 133 | 2,339 |
| +0.03, -0.25 | No | 1,459 (1,287 to 1,595) | 177 | 835 |
| +0.03, -0.25 | Yes | 1,406 (1,134 to 1,696) | 114 | 1,584 |

Real servers did not agree, so none of these was kept. With the best steps they finished 1,188 cycles/s, against 1,193 and 1,122 without, and single seconds still ranged from 582 to 2,066 (5th and 95th percentiles).
The one run that also froze unused limits collapsed, but it shared its machine with another run, so it proves nothing. The model lacks something, and I did not find what.

Priority inheritance stays. In a whole run of 2656c05, the renewal p99 fell from 3,158 to 277 ms and no lease lapsed, at 1,233 cycles/s. Other commits lie between those two runs.
