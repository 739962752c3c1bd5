# A superseded `recover` fences the new servers

- Date: 2027-01-10

A tester (a model) paused a `recover` at its write of the alarm, ran a second one, and started a server. The first then fenced that server, before it exited with 1. No write was lost, but the bucket needed a third recovery.

**Cause.** The command proved the bucket's ID, and only then searched for the servers to fence.

**Fix.** It proves the ID again between the search and the fences. A name that was found before that proof belongs to no later server. That costs two more writes of `format`.

**Test.** `PausedRecoveryTest.pauseBeforeTheFencesDoesNotStopTheLaterServers` fails without the fix, for both steps.
