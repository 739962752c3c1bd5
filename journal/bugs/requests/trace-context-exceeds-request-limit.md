# A trace context made a valid completion too large

- Date: 2027-01-10
- Summary: A batch gets no context if that would exceed a limit of its request.

A model found it as a tester. A task with 10,000 follow-ups of 800 bytes never completed with a trace injector.

**Cause.** Both libraries checked each message's limits, but not the request's bytes or values.

**Fix.** They sum both, and send the whole batch without the context if either would be exceeded. The count of values is an upper bound, so a batch close to that limit can lose a context that would have fitted.

**Tests.** `TracingTest.contextIsOmittedIfItWouldExceedALimitOfTheRequest` and its counterpart in `test_tracing.py` failed before.
