# Python ended a long wait 40 s into an outage

- Date: 2027-01-09

**Found by** a tester, a model, on real processes. [The same bug](../java/java-long-wait-ends-in-outage.md) had been fixed only in Java.

**Symptom and cause.** `lease`, `dequeue`, `receive_task` and `wait_for_state` with `wait=600` or no limit raised `UnavailableError` after 40 s. A wait is a series of calls of 10 s, and the failure of one ended it.

**Fix.** `LongWait` continues after a transient failure while any of the wait is left. If an earlier call's outcome is unknown, a wait that ends with nothing raises that error. The first version forgot it after a permanent failure, which a reviewing model noticed.

**Cost.** With wrong endpoints, an unlimited wait no longer ends. It logs a warning with the cause for each failed call.

**Test.** `test_long_calls.py`.
