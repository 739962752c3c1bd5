# `queue complete` stored a checkpoint that was damaged in transit

- Date: 2027-01-09

**Found by** a model that ran a tester's case for the Python client against the CLI.

**Symptom.** Through a proxy that changes one byte, without TLS, `queue complete --state row_count=100` stored `row_count=300`.

**Cause.** The `state` field of `Complete` had no digest.

**Fix.** `CompleteRequest` has `sha256`, which the receiving server checks before it stages the value. The CLI and both libraries send it.
It needs no feature level: it is not stored or forwarded, and fingerprints ignore it.

**Cost.** One more SHA-256 of the state on each side. A server of 0.3.0 discards the field, so it stores the state unverified.

**Test.** `DamagedCompletionTest`.
