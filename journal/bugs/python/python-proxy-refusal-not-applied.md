# Python reported an applied call as refused after a proxy's own 408

- Date: 2027-01-09

A model found it by reading, and reproduced it with a proxy that answers 408 after forwarding. `enqueue` raised `InvalidRequestError`
with the message in the queue. A proxy's 404 or 408 also ended `run_worker`.

Every status below 500 without a Wayline failure in its body counted as a final refusal.

Any such response now leaves a mutation's outcome unknown. It is retried under the same request ID, except for the statuses that a retry
would get again (400, 401, 403, 413, 414, 431), which raise `OutcomeUnknownError` at once. Reads keep their specific errors for those.
The cost: an address that is no Wayline server is reported after `timeout`, not at once.

Tests: `test_refusal_of_a_proxy_leaves_the_outcome_unknown`, `test_404_of_a_proxy_is_retried_and_not_taken_for_a_missing_state`.
