# Tasks of freed keys, and prefetched ones, overtook higher priorities

- Date: 2027-01-09

A model noted it while it fixed [the priorities of one key](blocked-tasks-ignore-priority.md), and another reproduced it in both layouts.
A `low` task whose key had become free went between two ready `high` tasks of other keys. A prefetched `normal` task went before a `high` one that was enqueued after the prefetch.

**Cause.** In `Backlog`, woken keys took turns with the lanes of whichever priority was being served, and returned deliveries went first.

**Fix.** Both have a queue for each priority, and share that priority's turns and credits. A woken key has the priority of its highest task. Five cases needed more:

| Case | Rule |
|---|---|
| A dequeue during the prefetch of a `high` task would get a lower one | Nothing is prefetched while several priorities are ready |
| A prefetched task has the key of a higher one | It returns to the key's lane, and its lease ends |
| A `low` task gets its turn, but its `next` times out or its key is held again. That could repeat for ever | It keeps the turn, as a `high` task |
| After a load, or a look-ahead past held keys, a `high` task waits for the first check of its key | Lower priorities wait for that check, for at most 1 s |
| A full server delivers only to free the memory of woken keys and returned deliveries | Those still go first there. The alternative is to refuse the dequeue |

**Cost.** A backlog of mixed priorities loses [the prefetch](../../decisions/key-prefetch.md), which saved about 100 ms between two tasks. A prefetched lease that waits for over 2 s is acquired again.

**Tests.** `BlockedPriorityTest` and the three `PrefetchTest.prefetchedTask...` cases.

**Failed attempt for a full server.** Its one batch at a time followed the priorities. That kept the order, but 300 deliveries then freed 9 woken keys instead of 84, so the server would stay full, and refuse other work, for far longer.
`BlockedPriorityTest.wokenTasksFollowAHigherPriorityOnAFullServer` is expected to fail.
