# An empty MinIO in place of another store went unnoticed

- Date: 2027-01-09

It was a known limit of the one-write check, and a model reproduced it as a tester: a running server granted a held key again, with token 1. `Witness` learns only at its first check
whether `If-Match` creates a missing object. On the new store its CAS created the witness again, which also destroyed the evidence.

A create before every CAS would double each check, and the store can still change between the two. Each process now also creates a `Sentinel` on each endpoint, after its witness,
and no CAS touches it. Every write check reads it, as does a read check that may see a witness version newer than the last sentinel read. A 404 may be stale, so a create that must fail decides.

It costs one more object of about 20 bytes for each server start and endpoint, and up to two more reads for each write check.

`RollbackDetectionTest.emptyStoreWhoseIfMatchCreatesObjectsIsDetected` shows it, also behind a gateway that repeats writes.
