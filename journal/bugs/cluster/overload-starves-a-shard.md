# A general overload starved a shard for minutes

- Date: 2027-01-10

After an unrelated change to the commit log, `CpuOverloadTest` saw a dead holder's key free after 73 s in seed 7, against its limit of 60 s.

**Wrong guess: the test's reads.** Nine of ten time out in that overload, so I took the delay for bad luck in observing it. But with waiting acquires as observers, 3 of 100 seeds got no grant within 130 s. The test stayed as it was.

**Wrong guess: the producers' retries.** A delay of 7 s after a timeout left 5 of 60 seeds above the limit.

| Variant, 60 seeds | Longest delays, s |
|---|---|
| No commit log | 48, 54, 55 |
| A timeout of 30 s for a log's entries | 53, 72, 121; and one seed failed another assertion |
| Servers keep their weights while their peers are saturated too | 40, 43, 44 |

**Cause and fix.** Saturated servers lowered their weights in turn, and each moved shard had to be loaded and fenced by loops that lagged by seconds. [The weights](../../decisions/weights-by-delay.md) now stay in a general overload.
