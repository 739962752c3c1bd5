# `recover` checked no references on a single endpoint

- Date: 2027-01-09

A model found it as a tester; release 0.3.0 has it too. One key's root went back after the cleanup had deleted its old value. The alarm fired and `recover` exited with 0. Every read of that key then got `UNAVAILABLE`
after a timeout, not `DATA_CORRUPTED`, because a server takes a 404 for a stale read.

`RecoverCommand` ran [`ReferenceCheck`](empty-endpoint-recovery-unusable.md) only with several endpoints. It now always does. An alarm that names the root would be cheaper, but other roots may have gone back too, or no server may have seen it.

A single endpoint must be recoverable without listings. If twelve in a row fail, or they lag by over 2 minutes, the command skips the check and says so.

The cost is downtime: `recover` now reads and rewrites every root, and reads every referenced object, on 64 roots at a time. At 100 ms for each, 2 million keys of `objects` would take about an hour; that was not measured.

`RollbackTest.valueWithoutItsChunksReadsAsDamagedAfterTheRecovery` shows it.
