# The retry of an applied completion was refused

- Date: 2027-01-09

A model found this as a tester. A `Complete` with a state and a follow-up in another group was applied. A request with its ID and no state got `REQUEST_ID_CONFLICT`, and after that the first request's retry got `INVALID_ARGUMENT`.

Both share the record of their hold, which omits the state. [The release of a refused completion's holds](refused-completion-keeps-hold.md) spared only a conflicting request that had a state itself.
Now no conflict releases a hold. Its group waits for the end of the delivery instead.

`GroupsTest.retryOfACompletionSucceedsAfterAConflictingRequestWithoutItsState` shows it.
