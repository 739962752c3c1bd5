# A failure lost its retry delay and error in an outage

- Date: 2027-01-09

A model found it as a tester. A command of `work --retry-delay 1h` failed during an outage of 65 s. Its second attempt started within 45 s of the restart, without `last_error`.

**Cause.** The nack, and its repeat in `close`, were each retried for the call timeout only. The servers stop the delivery's clock for the whole outage, so a later nack would have applied.

**Fix.** After a retryable failure, `close` goes on in the background for the resume timeout, as Python does. That also covers a lease's release.

**Cost.** In an outage, closing the client takes up to 10 s longer. A process that exits during the outage still loses the nack, and the delivery expires.

**Test.** `WorkQueueTest.nackOutlastsAnOutageBeyondTheCallTimeout` failed before.
