# A `trace_injector` failed every task with follow-ups in a child process

- Date: 2027-01-10
- Summary: The worker's process calls an injector that raises in the child.

A model found it as a tester of [an earlier fix](process-differs-from-thread.md); 0.5.0 did not have it. Each attempt failed after the handler had done its work.

**Cause.** The child calls the injector, and has no tracer if that is set up under the `__main__` guard.

**Fix.** After an exception in the child, the worker's process calls the injector, as in 0.5.0. Those follow-ups do not get the handler's span.

**Test.** `test_worker_calls_an_injector_that_has_no_tracer_in_the_child` failed before.
