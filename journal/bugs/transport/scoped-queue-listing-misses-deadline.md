# `ListQueues` with a restricted token outlasts its timeout

- Date: 2027-01-10

A tester (a model) listed beside 6,000 foreign queues, and got the reply after 4 s with a `timeout_ms` of 1,500.

**Cause.** `ResultFilter` read every foreign page, each with a new timeout.

**Fix.** It continues at the caller's next prefix, and all pages count from the request's arrival.

**Test.** `AuthorizationTest.queueListSkipsThePagesOfForeignQueues` fails without the fix. The tester's script passes in both layouts.
