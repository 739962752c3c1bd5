# Publishing the slot table while servers join

- Date: 2027-01-10
- Summary: The table waited for a second without a change, which two joining servers never leave, so the same slots moved at each step of a weight; it now follows a second after the first change.

## Problem

Each server balances [the last table](placement.md) over the present owners. The result has the fewest moves from that table, but not from the previous result.
One server raises its weight every 1.6 s, which leaves time for a new table. With two or more there was none until the last had its full weight.

I found it when a new test of 3 to 24 servers delivered a task 8.5 s late at 20 tasks a second. Most slow tasks came before any key had moved.
It may be why [the return of two servers cost more than their loss](../measurements/ten-times-the-peak.md).

## Options

Reads of shard roots on the virtual clock, until 21 servers have joined 3 at one a second, and the slowest task until the count has reached 256. Four seeds:

| The first owner publishes | Reads | Slowest task, s |
|---|---|---|
| After 5 ticks without a change, as before | 1,324 to 2,724 | 3.6 to 8.5 |
| **At most 5 ticks after a change** | 341 to 368 | 0.7 to 1.9 |
| At most 2 | 313 to 360 | 0.7 to 2.7 |
| In the next tick | 307 to 341 | 0.7 to 1.9 |

An earlier table gains little more, and reaches servers that have not yet seen a failure. Those would give the dead server other slots.

The moves of 128 slots in `PlacementPlannerTest`:

| | Before | After | With a table for each change |
|---|--:|--:|--:|
| 2 servers join 10 | 179 | 32 | 28 |
| 21 join 3 | 10,488 | 702 | 292 |

## What else placement and matching cost

**A fault.** In the model, 2 of 12 servers of 2 cores were lost and returned together after 14 s (`--lost-servers 2 --rate 3000 --partition-work 600`, one seed, before this change).
With the loops at 59% and at 75%, the wait p99 exceeded 1 s for 4 s, and was at most 1.9 s. The model's clients need 1.5 s to leave a silent server. No transfer of consumers showed in it.
The return stayed below 0.5 s: servers that start in the same tick also raise their weights together.

**`many-servers`** is limited by the compilers. Half of that row, six servers of one core at 10,000 cycles/s, one run:

| Seconds of load | Cycles/s | Cores of 6 for the loops | Their ms a cycle | Busiest server's commands over the mean |
|--:|--:|--:|--:|--:|
| 8 to 10 | 5,800 | 2.3 | 0.39 | 1.2 |
| 20 to 22 | 8,600 | 2.6 | 0.30 | 1.1 |
| 32 to 34 | 10,500 | 2.5 | 0.24 | 1.2 |
| 48 to 50 | 16,100 | 3.1 | 0.19 | 1.3 |
| 60 to 62 | 10,000 | 2.3 | 0.23 | 1.3 |

Every core was busy for the first 35 s, and a compiler thread was runnable on each throughout. The wait p99 fell below 1 s after 52 s, and the row measures from 30.
No weight fell in the first 30 s. Warm, the servers use 3.2 cores.

I tried a lower priority for the compilers, on three such servers at 5,000 cycles/s. Each run had a control beside it, on a busy machine:

| Compiler threads | Seconds of load until the wait p99 is below 1 s | The control's |
|---|--:|--:|
| Nice 5 | 36 | 48 |
| Nice 10 | Over 54, with less than half of the control's cycles in the first 18 | Over 54 |

**Neither was adopted.** One pair shows little, the row would still miss, and the flags would apply to larger servers too. Nice 5 on servers of one core is the next thing to measure.
`-XX:CompilerThreadPriority` does nothing on Linux without `-XX:ThreadPriorityPolicy=1`, which my first attempts lacked.
