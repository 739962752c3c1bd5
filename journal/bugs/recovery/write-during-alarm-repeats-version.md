# The write that revealed a rollback was stored

- Date: 2027-01-09

A model found it as a tester. Versions 1 to 3 of a key were lost in a rollback. The holder's next write got a timeout, but after `recover` its retry succeeded with version 1, which another value had had.
The witness check ran beside the commit and held only the reply. So the rolled-back root took the write and its request record, and the retry replayed that.

The replay cannot be refused: a record from before a recovery may equally belong to a write that was rightly applied. So the write must not be sent. A root's read now waits for a check that
started with it, and after an alarm no commit is sent. That costs the slower of two reads. Starting the check after the read would add a fourth latency to a cold call, and calls take 2 s for each on a slow store.
The write can therefore still be stored, but not acknowledged, if the store changes between those two concurrent reads, or answers the witness's read with the lost version.

`RollbackDetectionTest.writeThatRevealsARollbackIsNotStored` shows it.

A model had also suspected, by reading, that a retried `Acquire`, `Renew` or `Dequeue` reports a fenced lease as valid after a recovery. It does not: every replay asks the key, which reports `valid_for_ms` 0
for a token below the floor. `RecoveryTest.retryAfterRecoveryReportsNoValidityOfAFencedLease` passed before any change. From reading, a replayed plain message gets a receipt of the new generation, which is then its only valid one.
