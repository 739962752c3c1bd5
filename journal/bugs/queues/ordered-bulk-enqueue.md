# Bulk enqueues to an ordered queue crashed its server, or stalled it

- Date: 2027-01-09

A model found this as a tester, without any fault, after [the sequencer](ordered-queue-stalls.md) was added.

- 100 producers with 10,000 tasks in each enqueue ended a server of 512 MiB with `OutOfMemoryError`.
- After 200,000 delayed tasks, a ready one was not delivered, and most counted as ready.
- A listing after 150,000 tasks omitted ready ones.

**Cause.** Each task becomes a row that is far larger than its data. The sequencer took about 1,300 of them a second, while enqueues added 25,000.
A listing waited for it for at most 2 s, and then tasks moved to rows that the scan had passed.

**Fix.** `ArrivalLimit` admits an enqueue or a relay only while fewer than 4,000 tasks are unsequenced or unconfirmed. Others wait for up to 2 s, and then get `OVERLOADED`.
A listing that the sequencer has not caught up with gets `UNAVAILABLE`, unless damage has stopped the sequencer. A step takes up to 1,024 tasks instead of 128; with 128, the ready task still waited for 7 s.

**Cost.** Producers run at the sequencer's rate: the tester's script for 200,000 tasks took 65 s on a busy machine.

**Tests.** `KeySequencerTest.concurrentBulkEnqueuesStayWithinTheMemoryBudget` and `stalledSequencerRefusesFurtherTasksAndListings` fail without the fix.
The counts of `GetQueue` had [a later fix](unsequenced-tasks-count-as-ready.md).
