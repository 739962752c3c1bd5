# `lease run` and `work` waited for a helper that reads no pipe

- Date: 2027-01-10
- Summary: A subshell's arguments do not make it an output filter, and every thread is checked for a blocked open.

A model found it as a tester of [the last fix](filter-with-closed-pipe-killed.md); 0.5.0 killed these helpers and committed.

**Cause.** A subshell has the command line of its script, so a heartbeat loop counted as a reader of the named pipe in the script's arguments. And only a process's main thread was checked for a blocked open of a pipe.

**Fix.** Arguments count only for a process that has executed a program since its fork, which the kernel's flag `PF_FORKNOEXEC` shows. The `wchan` of every thread is read.

**Cost.** A subshell counts as a filter only if a scan saw its pipe.

**What remains.** A helper that has read and closed its standard input, or a program that names a pipe in its arguments and never opens it, cannot be told from `sort`. It holds the job, with a notice. The last fix stays, because before it the job was committed with a truncated output. `killsAHelperThatHasReadAndClosedItsInputPipe` is an expected failure.

**Tests.** `killsASubshellOfAScriptWhoseArgumentIsANamedPipe` and `killsAHelperThatWaitsToOpenItsNamedPipeOnASecondThread` in `GuardedCommandTest` failed before.
