# The server's text overwrote a handler's `last_error`

- Date: 2027-01-10
- Summary: A message keeps its newest nack's error, and a dead letter's listing puts the explanation of its last attempt before it.

A model found it in a review of the tests that 0.5.0 had changed. If a message's last attempt expired, or was nacked without a text, [the server's explanation](dead-letter-omits-cause.md) replaced the handler's error.
0.4.0 had kept that. Only its first 256 bytes remained in `attempts`, a filter on `last_error` missed the dead letter, and a delivery after a redrive had the server's text. The audit had been changed to accept this.

**Fix.** The stored `last_error` is the newest nack's again, and every delivery has it unchanged. A listing of dead letters derives the explanation from the last attempt's record, and appends the error: `the delivery expired: ...; an earlier attempt failed with: ERROR`.
The explanation comes first, because a table shows only the start.

Storing the combined text was rejected: it would grow with each redrive, and deliveries would still differ from the nack's `error`.

**Cost.** None. An error that 0.5.0 has overwritten stays lost.

**Tests.** `AttemptHistoryTest.deadLetterExplainsItsLastAttempt` now also checks the error in the listing and after a redrive, and fails without the fix. `DeliveryRacesTest` expects the nack's error again. The audit's `check_last_errors` no longer excuses the server's texts, and its scenario now forges one after a redrive.
