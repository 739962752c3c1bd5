# An ordered queue with a backlog kept the faults of 0.3.0

- Date: 2027-01-09

A model recorded this when it added [the sequencer](ordered-queue-stalls.md). A queue that had a backlog when it got `ordered_by_key`, or at the upgrade, dropped priorities and counted delayed tasks as ready.
At its limit of key locks it delivered nothing, so it could stay that way for ever.

**Cause.** Sequenced tasks would overtake the runs in the fresh lane, so a partition switched only once consumers had emptied that lane.

**Fix.** From feature level 3, `FreshLaneConverter` gives that lane's tasks to the sequencer, in order and with no consumer. Until the lane is empty, consumers take nothing from it, and new tasks enter it with their priority stored (`defers_priority`).
So every task with a key lock is earlier than every sequenced one. `converts_fresh_lane` keeps that true under an owner that has yet to see the level.

The limit of key locks no longer holds messages back at level 3. Only tasks from before the setting can still add keys to it. They have no promised order, so at the limit they get no lock (`skips_key_lock`).

A converted task passes through rows that sort after its final one. So a page of a ready listing ends with the fresh lane, and the next page waits for the sequencer.

**Rejected.** Switching at once would let a key's new task overtake its old one. Refusing `GetQueue` during a conversion would also refuse `queue configure`, for minutes.

**Failed attempt.** A partition delivered nothing, and delayed or refused its counts, until the conversion had ended and the sequencer had no work. Without the second condition, the high-priority task was still overtaken.
With both, the two cases of a large backlog in `KnownOrderIssuesTest` passed; the two of the upgrade still failed. It was undone, because a conversion that cannot proceed then stops the whole queue:
`damagedTaskFromAfterTheSettingDoesNotStopTheConversion` and `FreshLaneConverterTest.damagedMessageInTheRetryLaneWithholdsNoConvertedTask` got no message at all.
With 30,000 simulated tasks and no fault, the first delivery came 7.5 s after the setting, against 0.7 s.

**Cost.** A row for each task of the backlog. Delivery runs at the conversion's rate, and a listing can have a converted message twice.

**Still open.** Until the conversion reaches a task, it counts as ready and its priority has no effect. A damaged run of ordered tasks [stops the conversion](damaged-run-stops-conversion.md), since its keys are unknown. `KnownOrderIssuesTest` has the first case.

**Tests.** `FreshLaneConverterTest`. Its first three tests fail without the conversion. The end of the page comes from reading the code: the listing test passes without it.
