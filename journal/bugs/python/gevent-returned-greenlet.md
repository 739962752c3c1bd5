# A returned greenlet completed its task

- Date: 2027-01-10
- Summary: Greenlets and gevent's `AsyncResult` count as futures.

A model found it as a tester. A task was completed while its returned greenlet ran, after it had failed, or without the follow-up that it had returned.

**Cause.** The check of a handler's result knew threads and futures, but none of gevent's types.

**Fix.** They count as futures, and a pool with members as running. A killed greenlet fails the attempt, although gevent calls it successful.

**Test.** The cases of `test_returned_greenlet_counts_as_a_future` failed before, except the follow-up's, which the search of returned objects had just fixed.
