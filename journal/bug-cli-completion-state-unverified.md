# `queue complete` stores a checkpoint that was damaged in transit (open)

**Found by** a model that ran a tester's case for the Python client against the CLI.

**Symptom.** Through a proxy that changes one byte, without TLS, `queue complete --state row_count=100` stored `row_count=300`.

**Cause.** The `state` field of `Complete` has no digest. The libraries stage every checkpoint instead, but this command has only an opaque
receipt, and staging needs the key and the token.

**Not fixed.** No fix was built. A `sha256` field in `CompleteRequest`, checked before the value is staged, should do: fingerprints ignore that
name, and servers discard unknown fields in gRPC, so older ones would accept the request unverified.

**Test.** `testing/known-issues/cases/cli_completion_damaged_in_transit.py`, which is expected to fail.
