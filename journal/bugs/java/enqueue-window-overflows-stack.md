# After a pause, Java enqueues never ended

- Date: 2027-01-10
- Summary: Waiting enqueues are sent in a loop, not by recursion.

A model found it as a tester. After an outage and a pause of the client, about 1,100 of 20,000 asynchronous enqueues never got their callback, and later calls lost their timeouts.

**Cause.** The end of a call sent the next waiting one, which had expired and so ended at once. The `StackOverflowError` cancelled the timer that enforces all timeouts.

**Fix.** A window that is sending does not start a nested loop.

**Test.** `EnqueueWindowsTest.longQueueOfCallsThatEndAtOnceIsDrained` failed before.
