# Two tests on real processes fail without CPU time

- Date: 2027-01-10

`BenchSmokeTest`, `OutageScenarioTest` and `CliJobsTest` had each failed on a busy machine. A model ran them beside a load of 100 to 120 on 32 cores, and `BenchSmokeTest` also on two shared cores. No run had a violation.

| Test | Cause |
|---|---|
| `BenchSmokeTest` | It needs a cycle to end within the measured 10 to 15 s. With 0.1 core for each server, the first ended 15 s after that window. It also needs 900 tasks. After two total crashes at a load of 110, the servers took 30 s to start, and most enqueues timed out |
| `OutageScenarioTest` | It compares the cycles of two windows of 5 s, which get different CPU time |
| `CliJobsTest` | Not found. Its one failure, at a load of 275, left no log, and all 39 cases passed at 110. Its leases of 5 s lapse if a JVM gets no CPU time for 3 s, which is a guess |

**Fix.** Both tests keep every bound, and CI runs each alone, where it has the cores. If the machine's load is above two for each core anyway, they still check the history and the store's request rate, and then report themselves as skipped.
`HotLeaseOutageTest` asserts the second one's recovery in virtual time, on any machine. Running `BenchSmokeTest` alone adds about two minutes to CI.

**Failed attempts.**

- A total of 400 cycles in place of the window. That is a speed too, and failed with 359 in its first run.
- Bounds that fall with each failed call, and a wait for the recovery (b95768c0). A second model judged both weaker: a bug that fails calls would excuse itself. The load is evidence from outside the product.

The expected failures of `testing/known-issues` do not fail the run when a race hides their bug. Those of the simulation are deterministic.
