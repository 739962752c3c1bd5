# A small checkpoint in a Java completion had no checksum

- Date: 2027-01-09

**Found by** a model that read the Java client for a mistake that a tester had shown in the Python client.

**Symptom and cause.** Up to 1 MiB went in the `state` field of `Complete`, which had no digest. A value that was damaged in transit would
be stored, under a SHA-256 of the damaged bytes. `wayline work` uses the same code.

**Fix.** The client sends the [new `sha256` field](../cli/cli-completion-state-unverified.md).

**Failed attempt.** Staging every checkpoint cost a commit, and [broke bearer tokens for a queue alone](../transport/clients-queue-only-token.md).

**Tests.** `DamagedCompletionTest`, `WorkerTest.taskIsCompletedAndPlainMessageIsAcknowledged`.
