# A damaged message stopped the conversion of an ordered queue

- Date: 2027-01-09

A model recorded this when it added [the conversion](ordered-backlog-keeps-old-order.md). A queue with one damaged run got `ordered_by_key`, and delivered no later task.

**Cause.** Nothing may overtake a run of the fresh lane, because it may have ordered tasks. The partition did not know which runs were from before the setting, and so have no promised order.

**Fix.** At feature level 3 the partition stores its last sequence number when it gets the setting (`last_unordered_sequence`). A damaged run up to that number is postponed, as in any queue. There is no other cost.

A change of layout copies that number. If only the catalog had stored the setting, it copied the setting without one, and `LayoutConversion` now stores it too.
`PartitionImporter` needs neither, since it reads only format 1, which has no ordered queues.

**Still open.** A damaged run that was enqueued after the setting, or in a queue that was ordered below level 3, stops the conversion until it is deleted. Its keys cannot be read, so any later task may have to wait for it.
Postponing it too delivered a key's second task before its first.

**Tests.** `FreshLaneConverterTest.damagedTaskFromBeforeTheSettingDoesNotStopTheConversion`, and the same name with `InAnotherLayout`. `damagedTaskThatWasOrderedBeforeTheUpgradeIsNotOvertaken` checks the order, and has the expected failure.
