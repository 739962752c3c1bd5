# Tasks of held keys spent their priority's credits

- Date: 2027-01-09

A model found it on real processes, in both layouts. Behind three tasks of held keys, a ready `normal` task was overtaken 64 times, not 16.

**Cause.** A turn spends credits when it takes a task, before the key has answered.

**Fix.** A refusal refunds them, unless a woken key keeps the turn. A priority whose keys are being checked keeps its credits, and its turn waits for the checks.
Refunds end after four consecutive refusals, since a backlog of held keys would otherwise stall the higher priorities.

**Cost.** One dequeue in 17 can wait for five acquisitions and the checks, although a higher message is ready.

**Test.** `BlockedPriorityTest.tasksOfHeldKeysSpendNoCredits`.
