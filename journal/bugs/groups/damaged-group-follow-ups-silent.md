# A group with damaged follow-ups stayed closed, and no call said why

- Date: 2027-01-09

A model, as tester, flipped one bit in a group's stored follow-ups. The closed, empty group never finished, and `GetGroup` kept answering `closed` with no pending message.

**Cause.** `FollowUpReader` dropped the failure, and the group repeated its last round for ever.

**Fix.** `GetGroup` gets the `DATA_CORRUPTED`. A close still succeeds, because it was applied. The group keeps trying, so it finishes if the object is repaired; otherwise it can be cancelled.

**Test.** `DamagedObjectTest.groupWithDamagedFollowUpsReportsThemAndCanBeCancelled`, which failed before the fix.
