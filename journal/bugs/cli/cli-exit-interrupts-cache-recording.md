# The CLI's class cache was sometimes not recorded

- Date: 2027-01-09

CI found it: `recordsTheClassCacheWithoutTheConnectionSettings` failed with `mv: cannot stat`. It repeated in 1 of 60 recordings, whose JVM had exited with 0 before its child process wrote the cache.

A command's shutdown hook interrupted the command's thread even after the command had ended. In the training run, that thread is the one that exits and then waits for the child.
That the interrupt ends this wait is inferred from the logs; no trace showed it. The hook now interrupts only an action that is still running, and 200 of 200 recordings succeeded.

`SignalsTest.exitDoesNotInterruptAThreadWhoseActionHasEnded` failed before.
