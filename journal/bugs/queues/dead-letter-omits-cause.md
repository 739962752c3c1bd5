# A dead letter's error did not explain its last attempt

- Date: 2027-01-10
- Summary: The libraries now store every cause before the stacks, and the server explains a last attempt that had no error.

A model found it as a tester. Python stored only the outermost exception. Java stored the whole stack trace, whose causes come last, so 50 frames pushed them past the limit of 4 KiB. After an expiry or a nack without text, a dead letter had an earlier attempt's error, or none.

Both libraries now list the exceptions first: the first and last four of a chain or group, sharing 3 KiB. Python adds the captured stderr of a `CalledProcessError`.

The server writes a text only when the message becomes a dead letter. Writing one at every expiry would have changed the documented `last_error` of deliveries, and added bytes to each message of an expired batch.
A default text in the nack's command was not built either: a retry through a server of 0.4.0 would then be another command. A key marks its expiry in the task's result from feature level 4. Below it, an expired task can get the text for a missing error, which is worded to be true of both.

Tests: `AttemptHistoryTest.deadLetterExplainsItsLastAttempt`, `test_stored_error_has_the_root_cause`, `WorkerTest.storedErrorHasTheRootCauseAndBackoffOmitsUncountedAttempts`.
