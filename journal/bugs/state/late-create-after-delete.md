# A late create matches again after a delete

- Date: 2027-01-09

A model reproduced it on a real server: under one lease, it delayed the last byte of a write with only `expected_version=0`, created and deleted the state, and then sent that byte.
The deleted key had a state again. With a `sequence` in each write, the late one is refused.

No server can fix it without refusing correct requests. The late write has the same bytes, and meets the same stored key, as the third call of "create, delete, create", which was documented to
succeed. The arrival of its first byte does not help, because the whole request can be delayed, and a hand-written request has no time in its ID.

**Fix.** Once a lease has written, `expected_version=0` without `sequence` or `max_version` never succeeds. If the key has no state, it gets `INVALID_ARGUMENT`, like a second write without any condition,
and the message names the `sequence` or the version to send. `VERSION_MISMATCH` would suggest that a state exists. The lease's `has_written` is from 0.3.0, so nothing new is stored; a key whose owner still runs 0.3.0 keeps the bug.

**Cost.** A hand-written "create, delete, create" under one lease needs another field in its last call. A new lease needs none. The libraries and the CLI, also of 0.3.0, send one.
A tester, a model, reported this break of a documented sequence. It stays, with its upgrade step: the refusal is explicit and loses nothing, while the bug silently undid a confirmed delete.

**Tests.** `KeyRulesTest.lateCreationDoesNotUndoADeletionOfItsLease`. The history checker and the audit report such a write's success after another write of its lease, or after a grant that had a state.
They accept the refusal only if a delete of that lease can have been the key's newest write. At first the simulation accepted every such refusal, and the audit one after any write of the lease.
`KeyChecksTest` and the audit's `core_scenarios.py` have forged histories. The simulation finds the planted bugs `late-create` (seed 5) and `first-create-refused` (seed 2).
On three real servers, the delayed write was refused.
