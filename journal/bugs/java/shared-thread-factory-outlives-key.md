# Open: a new pool with a shared thread factory runs beside the next holder

- Date: 2027-01-10
- Summary: Its threads are in another thread group, and no fix was found that waits only for the handler's.

A model found it as a tester. `Executors.defaultThreadFactory()` fixes its thread group when it is created. If it is older than the call, a handler's new pool has threads outside the worker's group, and nothing waits for their jobs.

| Option | Why it was not taken |
|---|---|
| Wait for every new, busy thread of any group after a construction during the call | Any unrelated thread of the application that starts meanwhile would hold the key without limit |
| Infer the new thread's ID when the inheritable thread-local is copied | That hook does not get the thread, and a concurrent construction takes the next ID |

Neither was built.

**Test.** `HandlerWorkTest.jobOfANewPoolWithASharedThreadFactoryEndsBeforeTheNack` is an expected failure.
