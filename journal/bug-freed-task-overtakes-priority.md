# Tasks of freed keys, and prefetched ones, overtake higher priorities

**Open.** A model noted it while it fixed [the priorities of one key](bug-blocked-tasks-ignore-priority.md), and another reproduced it in both layouts.
A `low` task whose key had become free went between two ready `high` tasks of other keys. A prefetched `normal` task went before a `high` one that was enqueued after the prefetch.

**Cause.** In `Backlog`, woken keys take turns with the lanes of whichever priority is being served, and prefetched deliveries go first.

**No fix was tried.** Each such task holds memory or a lease that only its delivery frees, and a full server relies on those going first. Serving them by priority needs another way to free both.

**Tests**, expected to fail: `BlockedPriorityTest.taskOfAReleasedKeyFollowsAHigherPriorityOfAnotherKey` and `PrefetchTest.prefetchedTaskFollowsAHigherPriority`.
