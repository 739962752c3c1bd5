# The CLI released the lease of a command that it could not kill

**Found by** a tester, a model, on real processes, with a command that changes its user as `sudo` does.

**Symptom and cause.** `kill` failed with `EPERM`, which nothing checked. After a signal, a task timeout or the leader's exit, the CLI released the lease, and the next holder ran beside the command.

**Fix.** The CLI names such processes on standard error, and renews the lease until they have exited.

**Cost.** It then outlasts `--grace-period` and `--task-timeout`.

**Test.** `CliJobsTest.leaseIsKeptWhileAProcessCannotBeKilled`. It needs the privilege to change users, and is skipped without it.

**Open.** After a revocation, a lapse or a SIGKILL of the CLI, the process still runs: the kernel refuses every signal. `PR_SET_NO_NEW_PRIVS` would prevent the change of user, but it also breaks each short `sudo` call and setuid program in jobs that work today, so it was not built. The case belongs with [processes that escape the guards](bug-cli-process-escapes-guards.md).
