# A small checkpoint in a Python completion had no checksum

- Date: 2027-01-09

A model found it as a tester, with a proxy that flips one bit. `write_state` was refused, but `complete` stored `{"row_count": 300}` for
`{"row_count": 100}`, under a SHA-256 that matched the damaged bytes.

Up to 64 KiB went in the `state` field of `Complete`, which had no digest.

The client now sends the [new `sha256` field](../cli/cli-completion-state-unverified.md). Servers of 0.3.0 refuse unknown fields over HTTP. After
that refusal the same call goes on without the field and with its request ID, so it still settles an unknown attempt. That costs one refused attempt
for each completion on such a server, which stores the state unverified.

The first fix staged every checkpoint. That cost a commit, and [broke bearer tokens for a queue alone](../transport/clients-queue-only-token.md).

Tests: `test_small_checkpoint_that_fails_its_checksum_completes_nothing`, `test_completion_is_retried_without_its_checksum_on_a_server_of_0_3_0`.
