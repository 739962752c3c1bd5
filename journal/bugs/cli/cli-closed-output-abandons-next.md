# `work --json` abandoned a message when its output was closed

- Date: 2027-01-09

**Found by** a model that read the code; a test reproduced it.

**Symptom and cause.** A completion takes the next message. If the line that reports the completion could not be written, as in
`work --json | head -1`, the consumer ended with that message in a field. It stayed hidden for its visibility and used an attempt.

**Fix.** However a consumer ends, it refunds a message that it has received and not run. It costs nothing.

**Test.** `WorkCommandTest.refundsTheNextMessageWhenOutputFails`.
