# A poll whose connection was closed took a later message

- Date: 2027-01-09

A model found this as a tester. On a queue of 8 partitions, up to 14 of 20 messages that were enqueued 100 ms after a poll's connection had closed went to that poll, and became dead letters.

[An earlier fix](unconfirmed-empty-dequeue.md) ended every wait with a search, during which the call could still take messages or be redirected to them. A cancelled wait now claims nothing, and is recorded as empty at once.
So that reply does not prove that the queue is empty. `UNAVAILABLE` would be more exact, but a stopping worker needs a final result.

A first fix failed whenever the partition was on another server, because a cancel there is a new forward without a wait. The forward now carries a flag, which 0.3.0 ignores.

That cancel did not reach a command that is sent after it. So [a poll that is cancelled in a full window, or during a redirect](cancelled-poll-runs-once.md), still ran once.

`EmptyDequeueTest.cancelledPollTakesNoLaterMessage` fails without the fix.
