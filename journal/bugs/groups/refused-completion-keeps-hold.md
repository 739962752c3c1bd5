# A refused completion kept a closed group from finishing

- Date: 2027-01-09

A model found this as a tester. A `Complete` with a follow-up in another group was refused for its `staged_state`. The group, closed and empty, did not finish while the task stayed in flight, and a new `Complete` added a message to it after the close.

A completion takes a hold on each other group before it goes to its key. The hold belonged to the delivery: it ended only with that, and any later request of the delivery used it without a check of the group's phase.

Each request now takes holds of its own, so each is checked. If the key refuses the request as invalid, the frontend has the partition release its holds, and only then reports the refusal. The release is recorded,
and a retry with that ID is refused, because its recorded hold no longer exists. After a transient failure the holds must stay for the retry, so the outcome is reported as unknown. After `FENCED` they end with the delivery, which for a revoked lease is its expiry.

A request releases nothing after `REQUEST_ID_CONFLICT`. The hold's record does not cover the state, so it can be that of an applied completion, and a release would let the group finish
before that one's follow-ups are counted. The group then waits for the delivery's end, but admits no new request.

A timer that ends unused holds was rejected: a group would finish too early if a paused server sent its completion after the timer.

A server of 0.3.0 lets requests share holds, so they are released only from feature level 3. A refused completion with such follow-ups costs one more commit, and `OVERLOADED` from its key becomes `OUTCOME_UNKNOWN`.

`GroupsTest.refusedCompletionKeepsNoHoldOnAnotherGroup` fails without the fix.
