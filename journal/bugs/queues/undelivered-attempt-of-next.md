# The `next` of a refused completion used an attempt, or hid a task

- Date: 2027-01-09

The independent audit, which a model wrote, found an attempt that no consumer had received, although no call had an unknown outcome. A model found the neighbouring case by reading:
after a refusal other than `FENCED`, the claimed tasks stayed hidden for their whole visibility.

A `next` claimed its tasks while its completion was still being committed on another root, and the claim was withdrawn after a refusal. Only the partition's memory knew that the claim had not been sent.
If the partition was loaded again and the visibility ended before the withdrawal arrived, or none arrived, the attempt counted. With `max_attempts=1` that made a dead letter.

Now the `next` still travels with the completion, but the partition claims only when the hand-over confirms it. Speculating only with a long visibility would have left the case in which the client does not retry.
Sending the `next` after the completion's reply is simpler, but races with the hand-over, and so often misses the next task of the same key. That is what servers do until feature level 3, because a 0.3.0 partition would claim at once.

The cost is the gain of [the overlap](../../decisions/overlapping-next.md): across roots, a completion with `next` takes two commits in a row again. That page measured a median gap of 153 ms, against 98 ms, on the virtual clock.
The gap in `JobCycleModelTest` rose to 171 ms, so its range of 60 to 125 ms moved up by one write.
The metrics `wayline_speculative_claims_total` and `wayline_withdrawn_claims_total` are gone.

A dequeue with an unknown outcome can still use an attempt: a partition that is loaded again cannot know whether its predecessor's reply left, and storing that before the reply would not tell either.
So both checkers excuse an unseen attempt, but only if they can match it to such a dequeue at that time.

`SpeculativeNextTest.refusedCompletionUsesNoAttemptIfNobodyRetriesAfterACrash` shows it.

The same cost later put the packed fan-out of `JobCycleModelTest` at 621 ms, so its bound rose by the same 100 ms, from 600 to 700. That test has no fault.
