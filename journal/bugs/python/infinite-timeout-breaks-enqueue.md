# `timeout=math.inf` broke every enqueue

- Date: 2027-01-10
- Summary: The wait for an enqueue's slot no longer subtracts infinities.

A model found it as a tester. Each enqueue raised `ValueError` for NaN; 0.4.0 had worked. The end of the wait for a slot was `deadline - timeout / 4`. It is now three quarters of the timeout after the start.

**Test.** `test_infinite_timeout_allows_an_enqueue` failed before.
