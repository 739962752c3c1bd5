# A backup did not report lost objects, and could not be restored in another layout

- Date: 2027-01-09

A model found it as a tester. The store lost the item of three messages, and `recover` replaced it with [a placeholder](empty-endpoint-recovery-unusable.md). `backup` exited with 0 and no warning.
`restore --layout packed` then failed with "it ends before offset 1223", and named no message.

**Cause.** A placeholder is a valid envelope, which is all that a copy verifies. A conversion reads each payload, and treated its absence as fatal.

**Fix.** A copy recognizes a placeholder, and `LostData` names the keys, queues and groups that reference it. In a conversion, such a row keeps its range and checksum, and `TableBuilder` writes a placeholder for it in the new root.
Servers thus meet the same state as after `recover`. Lost follow-ups in transit move to a relay channel of their own, since they would block the intact ones that the conversion merges with them.
Channels need feature level 3, which a restore publishes also for an older backup. `NewRoot` gives that level to a root with such a row.

**Failed attempt.** Removing only the conversion's refusal of older backups stored the channel in a root of level 2, which `BucketInvariants` rejects.

**Rejected.** `Payload.is_damaged` is handled only for keys: a lane would parse such a run as empty bytes. Failing the backup would leave the intact data without one.

**Cost.** A root with a lost object is scanned once more, and a conversion reads each lost range five times. Nothing new is stored.

**Test.** `LostObjectBackupTest`. Without the fix, the conversions of lost payloads fail and the warnings are missing.
`lostFollowUpInTransitAllowsAChangeOfLayoutBelowFeatureLevel3` failed at that refusal. It now starts servers on the result, and receives the intact follow-up.
