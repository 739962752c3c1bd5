# Two tests on real processes assert a speed

- Date: 2027-01-10

`BenchSmokeTest`, `OutageScenarioTest` and `CliJobsTest` had each failed on a busy machine. A model ran them beside a load of 100 to 120 on 32 cores, and `BenchSmokeTest` also on two shared cores. No run had a violation.

| Test | Cause | Change |
|---|---|---|
| `BenchSmokeTest` | It needed a cycle to end within the measured 10 to 15 s. With 0.1 core for each server, the first ended 15 s after that window | It needs a cycle in the window or the drain. It now also checks the reported rate against the timeline |
| | It needed 900 tasks. After two total crashes at a load of 110, the servers took 30 s to start, and most enqueues timed out | Each failed call lowers that number by one. Without one, the bounds are the same |
| `OutageScenarioTest` | It compared the cycles of two windows of 5 s, which get different CPU time | It waits for a window with the same ratios, and bounds the store's requests meanwhile. `HotLeaseOutageTest` asserts the same load's recovery within 20 s, in virtual time |
| `CliJobsTest` | Not found. Its one failure, at a load of 275, left no log, and all 39 cases passed at 110. Its leases of 5 s lapse if a JVM gets no CPU time for 3 s, which is a guess | None |

**Wrong guess.** I first replaced the window with a total of 400 cycles. That is a speed too, and failed with 359 in its first run.

The expected failures on real processes do not fail the run when a race hides their bug: `testing/known-issues/run.py` accepts a pass. Those of the simulation are deterministic.
