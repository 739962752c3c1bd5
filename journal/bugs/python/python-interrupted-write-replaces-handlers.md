# A write replaced that of the signal handler which had interrupted it

- Date: 2027-01-09

A model found it as a tester. A SIGTERM handler stored a last checkpoint while another `write_state` waited for its suspended lease. That older write was then stored over it.

A write took its sequence number after it had opened its source and waited, so a handler that ran before that got the lower number.

A write now notes its thread's last sequence number when it begins, and fails with `SUPERSEDED` if that has changed when it takes its own.
Taking the number first was rejected, because the writes of two threads would then supersede each other. It costs nothing.

Test: `test_write_that_is_interrupted_before_it_is_sent_is_superseded`.
