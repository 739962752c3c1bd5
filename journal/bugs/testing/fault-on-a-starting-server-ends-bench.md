# A fault on a server that was still starting ended the bench

- Date: 2027-01-10
- Summary: The start of a server no longer fails if another thread has stopped it on purpose.

A model found it as a tester. With two kills of one server 20 s apart, the bench exited with 4 and checked nothing.

**Cause.** The first fault's thread waited for the server's readiness, and took the second fault's kill for a failed start.

**Fix.** `LocalCluster.startServer` returns if the process has been sent SIGKILL or SIGTERM meanwhile. That covers `kill_server`, `rolling_restart` and added servers. A server that exits by itself still fails the run.

**Test.** `LocalClusterTest.startEndsWithoutAnErrorIfAnotherThreadKillsTheServer` failed before. The tester's workload was not run again.
