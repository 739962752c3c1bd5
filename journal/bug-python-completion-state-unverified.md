# A small checkpoint in a Python completion had no checksum

A model found it as a tester, with a proxy that flips one bit. `write_state` was refused, but `complete` stored `{"row_count": 300}` for
`{"row_count": 100}`, under a SHA-256 that matched the damaged bytes.

Up to 64 KiB went in the `state` field of `Complete`, which has no digest.

The client now stages every checkpoint with its SHA-256, as it did for large ones, and completes with `staged_state`. The cost is one
more call and commit for each completion that has a state. A digest field in `Complete` would avoid that, but servers of 0.3.0 refuse
unknown fields: during an upgrade, a retry that reaches one could not settle an unknown completion.

Test: `test_small_checkpoint_that_fails_its_checksum_completes_nothing`.
