# Tasks with unavailable keys stopped a queue with `max_in_flight`

- Date: 2027-01-09

A model suspected this from reading, and another reproduced it in the simulation. With `max_in_flight` 1 and three tasks whose keys' roots could not be read,
a fourth task was not delivered in 120 s.

**Cause.** A task whose acquisition times out frees its quota for a second, and then goes before all other messages. With several such tasks, one was always waiting.

**Fix.** During that second, the lanes go before the returned messages (`Backlog.takeMessages`). A returned task keeps its key's lock, so no task of its key overtakes it.

**Cost.** An acquisition still uses its quota until it times out, so with a limit of 1 the other messages get about a fifth of the time, however many keys are unavailable.

**Test.** `OrderAndLimitTest.tasksWithUnavailableKeysLeaveTheLimitToOthers`.
