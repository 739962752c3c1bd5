# The CLI released the lease of a command that it could not kill

- Date: 2027-01-09

**Found by** a tester, a model, on real processes, with a command that changes its user as `sudo` does.

**Symptom and cause.** `kill` failed with `EPERM`, which nothing checked. After a signal, a task timeout or the leader's exit, the CLI released the lease, and the next holder ran beside the command.

**Fix.** The CLI names such processes on standard error, and renews the lease until they have exited.

**Cost.** It then outlasts `--grace-period` and `--task-timeout`.

**Test.** `CliJobsTest.leaseIsKeptWhileAProcessCannotBeKilled`. It needs the privilege to change users, and is skipped without it.

**Open.** After a revocation, a lapse or a SIGKILL of the CLI, the process still runs: the kernel refuses every signal. The CLI cannot keep the lease then.
The case belongs with [processes that escape the guards](cli-process-escapes-guards.md).

**Failed attempts.** A terminal's signals skip the permission check, so a prototype outside the CLI, without `CAP_KILL`, gave a command of another user a controlling pseudoterminal.

| Attempt | Result |
|---|---|
| Close the terminal's master | SIGHUP ended a plain command, but not one that ignores it, as under `nohup`. With a terminal, `sudo` and `ssh` would also wait at a prompt instead of failing |
| `TIOCSIG` with SIGKILL or SIGSTOP | `EINVAL` |
| `TIOCSIG` with SIGTSTP | The command ran on, because the kernel discards that signal for an orphaned process group |
| `PR_SET_NO_NEW_PRIVS` | A command with `CAP_SETUID` still changed its user. It would stop `sudo`, but also each short `sudo` call and setuid program in jobs that work today |

Expected failure: `CliJobsTest.commandOfAnotherUserEndsBeforeARevokedKeyIsFree`, which needs the same privilege.
