# One Ctrl-C in five made `work` hold its keys for ever

- Date: 2027-01-10
- Summary: The guard's files are read without a channel, which fails on an interrupted thread.

A model found it as a tester. A signal while a command was being started left `work` or `lease run` renewing its key until SIGKILL. One at a command's end failed the attempt with `ClosedByInterruptException`.

**Cause.** Guava's `asCharSource(file).read()` asks a channel for the size. On an interrupted thread that fails, and the loop that waits for the command's IDs took the failure for a missing file.

**Fix.** `SmallFiles.readText` uses a plain stream, for the guard's files and those of `/proc`.

**Test.** `GuardedCommandTest.interruptAtEachStepEndsTheCommand` failed before.
