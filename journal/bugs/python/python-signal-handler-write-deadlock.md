# `write_state` in a signal handler deadlocked

- Date: 2027-01-09

A model found it as a tester. A SIGTERM handler stored a last checkpoint while the interrupted code was in `write_state`. The process
hung, and its renewal thread kept the key.

The handler runs on the thread that held the lock which orders writes.

That lock is now reentrant, as are those of ending calls, the retry budget and the start of renewal. Sequence numbers keep the
interrupted write from replacing the handler's. A call in a handler that interrupted `complete` raises `OutcomeUnknownError`. There is no cost.

Test: `test_signal_handler_writes_during_another_write`.
