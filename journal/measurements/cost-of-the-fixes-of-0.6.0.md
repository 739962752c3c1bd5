# What the first fixes of 0.6.0 cost the fleet

- Date: 2027-01-10
- Summary: No measurable CPU time. In `objects`, the wait p99 was 10 and 13% higher in the two undisturbed pairs.

0.5.0 (3dddf129) and 64c3a24a ran alternately on an otherwise idle machine with 32 cores. The load is the [fleet](../../docs/performance.md) at 8,000 cycles/s on three servers of 4 cores, shortened with `--ramp 20 --warmup 40 --duration 24`.
Every completed run carried that rate, with no violation, failed call or lost lease.

| Layout | Commit | Wait p99, ms | Server CPU, ms a cycle | Steal time |
|---|---|---|---|---|
| `objects` | 3dddf129 | 558, 563, 1,065 | 0.87, 0.85, 0.96 | 0, 0, 25% |
| `objects` | 64c3a24a | 614, 638, 694 | 0.85, 0.83, 0.93 | 0, 0, 17% |
| `packed` | 3dddf129 | 499, 510, 503 | 0.46, 0.45, 0.51 | 0, 0, 5% |
| `packed` | 64c3a24a | none, 497, 463 | none, 0.45, 0.50 | unknown, 0, 0 |

The first run of 64c3a24a in `packed` has no result: its pair of layouts reached the timeout of 360 s. The first pair of 3dddf129 took 352 s, and later ones 246 to 272 s. The output does not exclude a hang.

The higher tail in `objects` is not established. At least a part of it came from [late hedges of large writes](../bugs/store/transfer-window-delays-hedges.md), which are fixed. No commit after 64c3a24a was timed.
