# `lease run` and `work` killed a filter that had closed its pipe

- Date: 2027-01-10
- Summary: A process that was seen reading a pipe, or names one in its arguments, is an output filter.

A model found it in a review of [the last fix](named-pipe-filter-killed.md). A filter such as `sort fifo >out &` closes its input long before it has written its output. It was killed 1 s after the command's exit, and the command's status was kept.

**Cause.** The descriptors were inspected only after that exit.

**Fix.** `PipeReaders` also inspects them every 200 ms while the command runs, and looks for a named pipe among a process's arguments. The commit waits for such a process and its children, unless one of them waits to open a pipe again, as under `while cat fifo; do :; done &`.

Failing every command that leaves a process behind was rejected: the manual promises that a left-over helper is killed and the result committed.

**Cost.** A second scan of the processes every 200 ms. A service that once read a named pipe, and that the command leaves running, now holds the job with a notice, as any filter that never ends does.

**What remains.** A process that had its pipe open only between two scans, and whose arguments name no pipe that still exists, leaves no trace. It is killed with a notice; `waitsForAnOutputFilterThatLeavesNoTraceOfItsPipe` is an expected failure.

**Tests.** `waitsForAnOutputFilterThatHasClosedTheNamedPipeInItsArguments` failed before. `killsALoopThatWaitsToOpenItsNamedPipeAgain` is its control, and `PipeReadersTest` covers the scans.
