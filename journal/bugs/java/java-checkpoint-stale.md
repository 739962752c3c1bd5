# `Checkpoint.getState` returned the state of the grant after a newer write

- Date: 2027-01-09

**Found by** a model, as tester of the Java client. Another model found the worse case in the Python client.

**Symptom.** After a task's own completion, or through a released lease, `getState` returned the old value. It also missed a write that
another program made with the holder's token, which the holder then overwrote.

**Cause.** The handle answered from the state that came with the grant until it had written itself.

**Fix.** `getState` always asks a server. Using the cache only while the grant is held was rejected, because it misses the other program's
write. `getGrantedState` remains the read without a call, and now omits data that fails its SHA-256. `lease run` and `work` use it.

**Cost.** One call, and its store write, for each `getState` that the grant used to answer.

**Tests.** `StateTransferTest.checkpointReadsAWriteOfAnotherProgram` and `grantedStateOmitsDataThatArrivedDamaged`.
