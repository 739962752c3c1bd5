# Tasks that waited for one key ignored their priorities

- Date: 2027-01-09

A model recorded this when it built [priorities](../../decisions/priorities.md), and another reproduced it in the simulation: once their key was free, a `low` task went before a later `high` one.

**Cause.** A held key had one lane, in the order of the enqueues.

**Fix.** From feature level 3 it has a lane for each priority, and stored credits as a partition has (`KeyLanes`), so no priority starves. An ordered queue still uses one lane.
Sorting the one lane by priority would have starved `low` tasks of a busy key.

**Cost.** About 1.5 KB of memory for each further priority of a held key.

**Test.** `BlockedPriorityTest`.
