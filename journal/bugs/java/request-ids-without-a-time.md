# The Java client fell back to request IDs without a time

- Date: 2027-01-10
- Summary: The fallback for servers of 0.1.0 is deleted.

A model found it in a review of the code. Any `INVALID_ARGUMENT` in reply to `GetClusterTime` made the client generate IDs without a time. A server cannot recognize a late copy of those, so it could apply one twice.

**Cause.** The load generator used to compare against servers of 0.1.0, which lack that operation.

**Fix.** The waiting calls fail with that refusal, as in Python. The client and the load generator need servers of 0.2.0 or later.

**Test.** `RequestIdTest.mutationIsNotSentWithoutATime` failed before.
