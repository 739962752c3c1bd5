# A rotated bearer token broke the state transfers of a running Java client

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** An operator replaced a worker's token file, and later removed the old token from the servers. `work` still dequeued, but each
download of a checkpoint failed as `UNAUTHENTICATED`, and the tasks became dead letters without running.

**Cause.** A connection read the token once. Its `Exchange` stream was already open, but each transfer is a new RPC, which sent the old token.

**Fix.** Each RPC sends the present token. `work` also refunds an attempt that fails by its own credentials. It costs nothing.

**Tests.** `StateTransferTest.transferOnAnOpenConnectionSendsTheRotatedToken` and `WorkCommandTest.refundsAnAttemptThatFailsByTheWorkersCredentials`.
