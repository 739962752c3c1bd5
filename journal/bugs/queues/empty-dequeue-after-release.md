# A dequeue right after the release of a task's key is empty (open)

- Date: 2027-01-09

A model found it as a tester. A task waited for a key that a plain lease, or a task of another queue, held. With 20 ms between real servers, 3% to 7% of the dequeues that followed the release or completion were empty.
After a pause of 0.5 s, none was. A later dequeue gets the task.

**Cause.** `CompletionProber` asks only the keys of [the partition's own deliveries](../queues/empty-dequeue-after-completion.md). A key that `BlockedTasks` watches counts as held until the reply to its `AwaitRelease` arrives.

**Attempt, undone.** Each round of probes also sent an `AwaitRelease` without a wait for each watched key, if there were at most 128, and woke the keys that were free.
All 96 dequeues of the test then found their task, in each layout. `DequeueAfterCompletionTest`, `StaleOwnerWaitTest`, `GraceAfterFaultTest`, `ResumptionTest`, `DelayedBacklogTest`, `QueueFloodTest`, `PriorityTest` and `BlockedPriorityTest` had no failure.

It did not fail, but it was not shown to be safe: it ran under no random faults and on no real servers. By reading, every empty dequeue of a queue with blocked tasks would cost a command for each key,
and would fail while one of those keys is unavailable. The effect of a second `AwaitRelease` on a key's reservations was not checked.

**Test.** `DequeueAfterReleaseTest.findsTheTaskImmediately` is expected to fail in both layouts. `findsTheTaskOnceTheLinkHasResumed` is its control.
