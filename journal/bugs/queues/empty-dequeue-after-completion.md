# A dequeue right after a completion was empty

- Date: 2027-01-09

A model found this as a tester: with `max_in_flight=1`, in 2 of 387 dequeues without a fault, and in 8 of 90 with 20 ms between servers. No message was lost.

**Cause.** A key answers a completion before its hand-over reaches the partition. Until then the partition counts the task as in flight, so it withheld the key's next task, or any message at the limit, and confirmed that it had nothing.

**Fix.** Before an empty reply, a partition probes the keys of the tasks in flight that withhold another message (`CompletionProber`). A probe returns the key's result, as it does at a lease's deadline, so 0.3.0 answers it too.
One round serves every call that arrived before it, and long polls therefore share one for each `wait_ms`.

**Cost.** Only while a task in flight withholds a message: an empty dequeue takes about 20 ms and a round trip more, and gets `UNAVAILABLE` while such a key is unavailable.
A partition sends at most 500 probes a second, and each probed key [commits 3 s later](probe-of-stale-key.md), or once in 30 s under continuous probes. So polls can delay the discovery of a stale key from 3 s to 30 s. These figures are calculated.

**Rejected.** Answering a completion only after its hand-over, as a nack is, would add a commit of the partition to every job cycle, and fail completions while the partition is unavailable.

**Still open.** A partition with more than 128 deliveries probes nothing, since a round would take too long; its other consumers then get the message. A key's owner with a stale copy answers from it.

**Failed attempts.** Two wider bounds were built. With each, all cases of `DequeueAfterCompletionTest` passed, the one with many deliveries too. Both were undone for their cost.
The figures are from the simulation, in `objects`, with one partition and one consumer that sends four polls with `wait_ms=5000`.

| Bound | Load | Store writes, before and after | Result |
|---|---|---|---|
| 128 blocking tasks, among any number of deliveries | 2,000 tasks in flight, 100 with a successor | 40, 352 | The bug stays above 128 blocking tasks. By the code, a dequeue also sorts all deliveries each time it is checked |
| None | 2,000 tasks in flight, at `max_in_flight` | 35, 6,114 | Consecutive dequeues with `wait_ms=0` took 4.1 s each, against at most 71 ms |

The job cycle's model, at `--rate 1000 --max-in-flight 500`, gave the same rate, commands and writes with either bound as without.

**Tests.** `DequeueAfterCompletionTest`. Four cases fail without the fix, and `findsTheNextTaskOfTheKeyAmongManyDeliveries` has the expected failure.
`StaleProbeTest.dequeueFindsAMessageThatACompletionOnTheKeysOtherOwnerHasFreed` has that of the stale copy, with `max_in_flight=1` and no links between the servers.
