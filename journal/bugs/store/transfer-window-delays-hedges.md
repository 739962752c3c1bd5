# The transfer window doubled the hedge delay of large writes

- Date: 2027-01-10

The [fleet's wait p99](../../measurements/cost-of-the-fixes-of-0.6.0.md) was 10 to 13% higher than with 0.5.0. A model traced it with counters in the servers. No release has this bug.

**Cause.** A transfer is hedged only after twice the mean duration of transfers. On a fast link that is about 145 ms, just after the hedge delay of about 135. The refused hedge then waited for a whole further delay.
The store stalls 0.6% of its writes, and a task passes several large ones, so the p99 saw it.

**Wrong guess.** I suspected that items wait for the window behind the chunks of a 50 MB value. Of 4,869 transfers, 5 waited for 5 ms or more.

**Fix.** `StoreRequest` asks again every 20 ms while a transfer is not overdue. The rule is unchanged, and a hedge that a full window refuses still waits for a whole delay.

The options, in a model of one server's transfers in virtual time: the real `StoreClient`, the fleet's approximate sizes and rates, and S3's latencies. The ranges cover two seeds with one and four endpoints.

| | An item's write, p99.5, ms | p99.9 | Bytes that are sent twice |
|---|--:|--:|--:|
| No window, as in 0.5.0 | 171 to 180 | 207 to 211 | 1.7% |
| The first window (64c3a24a) | 185 to 285 | 333 to 341 | 0.8% |
| The relaxed window | 241 to 291 | 333 to 341 | 0.8% |
| **Asking every 20 ms** | 192 to 205 | 248 to 256 | 0.9% |
| Overdue at 1.5 times the mean | 175 to 180 | 235 to 286 | 1.5% |
| Both | 176 to 184 | 219 to 230 | 1.5% |

The last two would also hedge more on a slow link, which the rule protects.

On real servers, on virtual machines of 32 cores:

| Comparison | Wait p99, ms | Transfers' hedges that started after 250 ms |
|---|---|---|
| With the bug, and no window. Side by side at 2,800 cycles/s, 26% of steal time, one run | 736; 706 | 26 of 57; 2 of 103 |
| 0.5.0, and the fix. Side by side at 3,000 cycles/s, 6% of steal time, one run | 575; 577 | Not counted; 6 of 116 |
| With the bug, and the fix. The whole fleet, alternately, no steal time | 660, 550, 561; 570, 540, 550 | |

The fix was lower in each of the three pairs, but the ranges overlap. So it explains about 2 to 4% in the undisturbed runs, and not certainly all of the 10 to 13%.

**Test.** `SlowLinkTest.stalledTransferIsHedgedAtTwiceTheUsualDuration`.
