# Run the test suites concurrently

- Date: 2027-01-10
- Summary: CI builds once and runs all suites together, under one slot for each core, and admits integration tests only while the load is low.

## Problem

`.ci/run` took 26 to 31 minutes on 32 cores. A timestamped run of 2999cb35 took 1,531 s and 11,620 CPU seconds, so it
kept 7.6 cores busy. It had 3,411 test cases: 3,076 in Java, 326 in Python, 7 known issues and 2 of the audit.

| Stage | Wall time | Cause |
|---|--:|---|
| Tools, linters of scripts, previous release | 41 s | In turn |
| Maven, until the first integration test | about 290 s | Each module waited for the tests of its dependencies |
| Integration tests | about 820 s | `BenchSmokeTest` started late and ran its 9 cases in turn, for 505 s. It ran alone for the last 230 s. |
| Planted bugs, audit, known issues, Python | 380 s | After Maven, with two more builds. Python's tests took 330 s in one process. |

The CPU seconds set the limit: 12,000 of them on 32 cores are 375 s, after a build that uses few cores.

**All figures here are from a machine that other builds and tests kept at a load of 50 to 250.** CPU seconds are
comparable, and wall times are upper bounds. No run had the machine to itself.

## Changes, and each one's gain

| Change | Before | After |
|---|--:|--:|
| Install the tools concurrently, into a cache that checkouts share | 21 s | 10 s; 0 s when cached |
| Build the previous release beside the build | 14 s before the build | 0 s |
| Build once, then start each module's tests through JUnit's console launcher | first integration test after about 330 s | after 109 to 173 s |
| Run the simulation's tests concurrently in one JVM, in place of 2 forks | 525 s | 191 s, 1,766 CPU seconds |
| Start the Python tests, the audit and the known issues after the build | 350 s after Maven | beside the Java tests |
| Run the Python tests on 4 workers | 330 s, at a load of 90 to 270 | 301 s for the whole check, at a load of 230 |
| Run 3 cases of `BenchSmokeTest` at once, from the start | 505 s, at a load near 70 | 496 s, at a load of 230 |
| `-XX:TieredStopAtLevel=1` for the remaining short-lived clusters | 47 CPU seconds for `test_cluster.py` | 33 |
| Also run the planted bugs that have a directed test | only compiled | 12 of 12 caught, for 234 CPU seconds |

The whole run, before the change of the JVM flag, took 1,152 s and 12,100 CPU seconds for 3,494 test cases, and got
10.5 cores. Four cases failed; see below. At 90% of 32 cores, the same work takes 405 s after the build, so 8 to 9
minutes in all. That is an estimate.

The largest costs are now the integration tests (5,436 CPU seconds, mostly JVM starts), `BenchSmokeTest` (1,833) and
the simulation (1,551).

## The limit on running tests

| Option | Result |
|---|---|
| One slot for each core | The run got 13 cores for 32 clusters, and the load reached 275. Three tests failed from starvation within 4 minutes. |
| Also require 15% of available CPU time in a sample of 250 ms (328a00ed) | The load reached 436. The low-priority simulation counted as available and still got 11% on average, so some sample always passed. |
| Also require at most 2 runnable threads for each core in 8 consecutive samples | **Chosen.** On the busy machine, the run held 7 to 10 slots. |

Ten of the 32 slots are unconditional, so that tests advance on a busy machine. A slot is a POSIX lock on a byte of one
file: Java and Python can both take it, and it ends with its process. A test takes a slot, and a cluster does not,
because a test with two clusters could deadlock.

## Rejected

| Option | Numbers |
|---|---|
| Only C1 in Maven's JVM | 296 CPU seconds in place of 490, but 155 s in place of 134. The build is a chain of modules, so its wall time counts. |
| A class data sharing archive for the servers and the store | A server's start takes 3.4 CPU seconds in place of 4.9, and the store's 2.0 in place of 2.6. That would save about 45 s on 32 cores, but training and dumping the archive add about 20 s before the first test. |
| The formatter check beside the build | It is 13 s of the chain's 122. |
| All integration classes in one JVM | Three classes generate load from the test's JVM, one with 3,000 clients. They now have their own. |

## Tests that failed on a busy machine

| Test | Cause | Fix |
|---|---|---|
| `EnqueueWindowsTest` | Its 256 round trips took over 10 s, so the first call was retried | Send all calls, then receive them |
| `FailoverTest` | A restart on the same ephemeral port found it in use | Reserve the port, and wait until the old socket has closed |
| `CapacityTest`, `leases` | The run cancelled a slow call when another was refused, and failed on the unknown outcome | Repeat the call with its request ID |
| `BenchSmokeTest` | It requires a cycle to finish within the 15 s of the measurement. At a load above 120, a cold server gets about 0.4 cores, and all cycles finish later. | None but the limit on the load. All 9 cases passed in 210 s at a load near 65. |
| `OutageScenarioTest`, `CliJobsTest` | One failure each at a load of 275, which were not traced further | None; they passed under the chosen limit |
| `OutageScenarioTest`, later | At a load of 190, the hot key's cycles after the outage were 14 and 20 in the two layouts at once, against over 56 before it. In four starved runs that rate moved between 1 and 16 a second, before the outage too | No other suite starts until it has ended, which adds a minute. The test is unchanged |

The audit's failure in the first run was not from load: its check of groups lacked the new state `failed`.

## On 8 cores

The first run on a machine of 8 cores shared it with other builds, at a load of 17 to 40.

| Seen | Change |
|---|---|
| `BenchSmokeTest` runs one case at a time there. With `OutageScenarioTest` it held back all other suites for 817 s, although a case needs about 4 cores | The suites of low priority start beside them. `MachineLoad` reports an overload only if idle time and low-priority threads together have under a fifth of the CPU time, so those suites cause no skip |
| `RealStoreTest.listsAndDeletesMoreThanOnePage` got a reset from Azurite | Azurite 3.35.0 ignores `--blobKeepAliveTimeout`: it reads the flag under another name, and its responses said `timeout=5`. The installer corrects the name. That a request crossed such a close is inferred |

With both changes, the whole run took 2,027 s and 13,200 CPU seconds on that machine with nothing else running, and neither real-time test skipped a bound.
