# A busy ordered queue counted delayed and blocked tasks as ready

- Date: 2027-01-09

A model found this as a tester, with [bulk enqueues](ordered-bulk-enqueue.md) and no fault. `GetQueue` counted up to 14,000 delayed tasks as ready.

**Cause.** A task's state is unknown until the sequencer has looked up its key. `GetQueue` waited for at most 2 s, and only for the tasks that had arrived before it.

**Fix.** `GetQueue` counts only while no task is unsequenced. If some are after its other waits, `ArrivalLimit` admits no producer until the sequencer has caught up. After half of its timeout, the call gets `UNAVAILABLE`.

**Failed attempt.** When the pause ended with its call, producers refilled the sequencer between retries, and none succeeded. It now lasts for up to 10 s, and a retry extends it.

**Rejected.** Omitting the tasks that arrive during the call could count part of an enqueue, or show an empty queue between a task's completion and its follow-up.

**Cost.** Enqueues can wait for a `GetQueue`. The gauges of `/metrics` and the cluster status cannot wait, and still count unsequenced tasks as ready. So does `GetQueue` if a damaged row has stopped the sequencer.

**Tests.** `KeySequencerTest.unsequencedDelayedTasksDoNotCountAsReady` and `delayedTasksOfConcurrentEnqueuesDoNotCountAsReady` fail without the fix.

**Failed attempt for the gauges.** Leaving the unsequenced tasks out made the status show 16,016 of 30,000 messages. Their state needs a read of each key's row, for which a scrape cannot wait.
`clusterStatusDoesNotCountUnsequencedDelayedTasksAsReady` is expected to fail.
