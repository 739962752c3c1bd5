# `recover` checks no references on a single endpoint

A model found it as a tester; release 0.3.0 has it too. One key's root went back after the cleanup had deleted its old value. The alarm fired and `recover` exited with 0. Every read of that key then got `UNAVAILABLE`
after a timeout, not `DATA_CORRUPTED`, because a server takes a 404 for a stale read. A holder can replace the value. It is open.

`RecoverCommand` runs [`ReferenceCheck`](bug-empty-endpoint-recovery-unusable.md) only with several endpoints. A single endpoint that goes back as a whole has no dangling reference.

No fix was built. Running the check always would probably cover it. But the check needs listings, waits for as long as they lag, and reads the whole bucket, while `recover` on one endpoint works with listings denied and reads no root.
A fix must keep that, for example with an alarm that names the root that went back.

`testing/known-issues/cases/recover_ignores_deleted_value.py` is expected to fail.
