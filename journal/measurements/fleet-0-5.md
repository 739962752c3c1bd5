# The fleet on release 0.5.0, against 0.4.0

- Date: 2027-01-10
- Summary: `packed` takes 0.46 ms of CPU time a cycle against 0.80, where the target is 0.30. `objects` met the limits in one run of three on each release.

The fleet with `--duration 40`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The bench of ed4161d9 measured both releases, which alternated, each with its own ahead-of-time cache.
No run had a violation, a failed call, a lost lease or a saturated generator.

| Layout | Servers | Cycles/s | Wait p50 / p99, ms | Cycle p50 / p99, ms | CPU ms a cycle | $ per million | Steal time | Within the limits |
|---|---|--:|---|---|--:|--:|--:|---|
| `packed` | 2999cb35 | 8,009 | 249 / 504 | 438 / 703 | 0.808 | 0.914 | 0% | Yes |
| | ed4161d9 | 7,999 | 262 / 495 | 410 / 652 | 0.462 | 0.361 | 0% | Yes |
| | 2999cb35 | 8,009 | 243 / 484 | 421 / 682 | 0.800 | 0.928 | 0% | Yes |
| | ed4161d9 | 8,004 | 271 / 544 | 431 / 698 | 0.609 | 0.352 | 0% | Yes |
| | 2999cb35 | 8,001 | 244 / 483 | 427 / 677 | 0.782 | 0.928 | 0% | Yes |
| | ed4161d9 | 8,002 | 258 / 492 | 407 / 641 | 0.451 | 0.363 | 0% | Yes |
| `objects` | 2999cb35 | 8,016 | 407 / 725 | 643 / 1,029 | 1.145 | 12.53 | 0.1% | Yes |
| | ed4161d9 | 8,007 | 330 / 594 | 497 / 795 | 0.893 | 12.44 | 0.1% | Yes |
| | 2999cb35 | 7,681 | 1,757 / 8,471 | 16,474 / 30,343 | 1.522 | 12.48 | 4.3% | No |
| | ed4161d9 | 9,353 | 1,078 / 7,770 | 5,370 / 14,909 | 1.203 | 12.42 | 2.1% | No |
| | 2999cb35 | 8,590 | 472 / 1,496 | 717 / 10,461 | 1.163 | 12.44 | 0.1% | No |
| | ed4161d9 | 7,637 | 1,156 / 5,833 | 2,245 / 15,122 | 1.177 | 12.61 | 25.9% | No |

In the second `packed` run of ed4161d9, the unchanged generator also took 5.7 cores against 4.1, so the host was probably slower. The median wait is 18 ms longer than in 0.4.0.
The medians of `objects` show no gain. Its only pair without steal time shows 22% less CPU time.

## Other rows

One run each of f33b8d91, of 24 to 30 s, on the same kind of machine. None had a violation, a failed call, a lost lease or over 0.5% of steal time. The first two are fixed rates, and not searches.

| Row | Layout | Cycles/s | Wait p99, ms | Cycle p50 / p99, ms | CPU ms a cycle | Within the limits |
|---|---|--:|--:|---|--:|---|
| Three servers of 2 cores | `packed` | 15,153 | 636 | 408 / 883 | 0.330 | Yes |
| | `objects` | 7,182 | 527 | 432 / 779 | 0.688 | Yes |
| The peak, with single calls | `packed` | 8,000 | 289 | 226 / 422 | 0.443 | Yes |
| | `objects` | 8,003 | 410 | 378 / 596 | 0.731 | Yes |
| The fleet over HTTP | `packed` | 8,000 | 496 | 441 / 692 | 0.580 | Yes |
| | `objects` | 8,577 | 2,316 | 594 / 4,977 | 1.039 | No |
