# `lease run` killed a script's output filter, and exited with 0

- Date: 2027-01-10
- Summary: The CLI now waits for the processes that read a command's pipes, and names the others that it kills.

**Found by** a model, as a tester. A script with `exec > >(filter)` lost output in 10 of 10 runs, and in none under `flock`.

**Cause.** Bash does not wait for a process substitution, and the CLI killed the session as soon as its leader exited.

| Option | Verdict |
|---|---|
| Wait for every process, as the lock of `flock` does | Rejected: 0.4.0 documents that background processes are killed, so a script that leaves one would hang |
| Give every process `--grace-period` | Rejected: each task that leaves a daemon takes 10 s longer, and a slow `sort` is still cut off |
| Wait for readers of a pipe, and kill the rest | Chosen. A filter ends by itself once its writers have. |

A filter must be in the command's process group, because runtimes give the daemons that they start a pipe as input too. The others are killed after 1 s, not at once,
because a filter that has just been forked has not yet moved its pipe to descriptor 0. A reader that never ends holds the lease; after 10 s the CLI says which one it waits for.

**Test.** `GuardedCommandTest.waitsForAnOutputFilterAfterKillingItsOtherWriter`.
