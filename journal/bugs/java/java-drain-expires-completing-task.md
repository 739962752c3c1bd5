# `Worker.drain` made a dead letter of a task whose handler had succeeded

- Date: 2027-01-09

A model found it as a tester. A handler returned a 20 MB checkpoint before `drain(1 s)`, on a link of 3 MB/s. The completion got `FENCED`, and the attempt counted.

At the end of the grace period, the worker stopped every message's renewals, also where the handler had returned. It neither interrupted the upload nor refunded the attempt.

Such a message is now renewed while its completion goes on. If that takes more than the 10 s that `drain` waits, `drain` refunds the attempt; only the first of the two calls takes effect.
`work` already interrupts the upload and refunds, and Python's grace period ends with the handler.

Both cases of `StopTest.drainCompletesOrRefundsATaskWhoseCheckpointIsBeingUploaded` failed before.
