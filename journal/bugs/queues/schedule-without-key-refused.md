# The server refuses a schedule without a key

- Date: 2027-01-10

A tester (a model) put a schedule over HTTP without `key`, which the manual says defaults to the name. Only the libraries filled that in.

**Fix.** The server does, and authorization checks the same default (`ScheduleKeys`). Otherwise a token could take any key that has its schedule's name.

**Tests.** `ScheduleTest.keyDefaultsToTheName` and `AuthorizationTest.defaultKeyOfAScheduleMustBeInScope` fail without the fix. The tester's script passes in both layouts.
