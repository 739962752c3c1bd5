# A shutdown or a broken connection made dequeues empty

- Date: 2027-01-09

Two models found this as testers, on real servers. After SIGTERM, 10 dequeues were empty while 660 messages were ready. After a broken connection, 15 of 20 retries were.

**Cause.** [A cancelled poll](cancelled-poll-takes-message.md) is recorded as empty without a check, which suits a client that asked for that. But a stopping server and a closed connection used the same cancellation, and their clients still wanted messages.

**Fix.** A cancellation has a reason. A shutdown only ends the wait, so the dequeue takes messages, or is checked like any other. A closed connection abandons the call and records nothing, so its retry runs anew.
Only `cancelled_call_ids` records an empty result. Nothing new is stored or sent.

**Cost.** A poll on a stopping server ends after a search of the partitions. A client that closes a connection to stop, and repeats the call to settle it, can receive a message, which it gives back.

**Tests.** `CancelledPollTest.retryAfterADisconnectionGetsAMessage` and `pollOnAStoppingServerGetsAMessage` fail without the fix.
