# Under a shared limit, new `low` tasks starved a backlog of `high` ones

- Date: 2027-01-10

A tester, which is a model, found this on real servers in `objects`. With 200 `high` tasks ready under a rate of 2 a second, and producers that enqueued single `low` tasks,
23 to 30 of 40 deliveries were `low`.

**Cause.** `Enqueuer.tryClaimWhileStaging` gives a single new task directly to an idle waiter. A waiter counted as idle while its backlog only lacked a quota,
so the quota that arrived during the item's write went to the new task, whatever its priority.

**Fix.** `ConsumerQueue.pollIdleWaiter` returns no waiter under a limit. That change was made for [a paused queue's memory](paused-queue-exhausts-heap.md); its effect here
showed when a test that was expected to fail passed. The tester's case now gets 38 `high` tasks and 1 `low` one.

**Cost.** Under a limit, a single task's key is acquired after its item's write, not during it.

**Test.** `LimitStarvationTest.newLowTasksDoNotOvertakeAHighBacklogUnderASharedLimit`, which fails without that condition.
