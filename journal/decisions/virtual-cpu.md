# A CPU for the virtual clock

- Date: 2027-01-08
- Summary: The job cycle's model charges CPU time on the virtual clock.

**Problem.** `JobCycleModel` ran every task of a loop in no time. It passed with batches of 1,000 tasks while real servers
finished 5,600 of 8,000 cycles/s, and it had also hidden the failures in [sudden load](sudden-load.md). All of them are one
saturated loop beside idle ones.

## Options

| Option | Result |
|---|---|
| Measure each task's real duration | Not built. A run would no longer follow from its seed, and tests would be timed tests |
| One cost for each task | Not built. A task that applies a whole batch, or writes a segment, would be as cheap as a timer |
| A cost for each task, client call, command, forward, store request and stored kilobyte | Chosen (`CpuModel`). The core already counts the last four, so it needs no hooks |

## Calibration

The first costs came from a profile of one server near its highest rate. They gave 0.70 ms a cycle in `objects` and 0.42 in
`packed`. Three servers at the peak use 0.85 and 0.56, because a system call carries less at that load. Raising every cost
but the store request's by 20 to 36% gives those two figures (calculated from the counts of the first runs). That is six costs fitted to two
totals, so only their sum is known well.

With the first costs, on release 7ed5091's queues, seconds 10 to 15 of 8,000 cycles/s:

| Layout | Tasks in a call | Cycles/s | Wait p50 / p99 | Cycle p50 / p99 | Cores of 12 | Busiest loop | Real servers: cycles/s, cycle p50 / p99 |
|---|--:|--:|---|---|--:|--:|---|
| `objects` | 1 | 7,849 | 63 / 250 | 267 / 516 | 5.5 | 58% | 8,000, 356 / 722 |
| `packed` | 1 | 7,882 | 100 / 214 | 203 / 388 | 3.3 | 34% | 8,000, 218 / 409 |
| `objects` | 1,000 | 7,356 | 850 / 2,011, rising | 1,223 / 2,442 | 4.2 | 99% | |
| `packed` | 1,000 | 7,205 | 430 / 1,929 | 2,062 / 2,660, rising | 2.6 | 83% | 6,875 |

Ten times the peak exhausted a heap of 18 GB within four virtual seconds, because cancelled timers and the deadline checks kept their calls. Without them it fits in 16 GB, and takes about a minute for each virtual second.

## Limits

The model has no compilation, collector, TLS handshake or owner routing, and a task's output leaves at its start. A message
costs only its bytes. At full size it takes about 4 s for each virtual second, so the tests in CI use a smaller load with `--slowdown`.
