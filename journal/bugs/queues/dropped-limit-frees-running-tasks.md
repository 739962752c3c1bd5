# A queue that dropped a shared limit freed the units of its running tasks

- Date: 2027-01-10
- Summary: A delivery counts for the limits under which it started, until it ends.

A model found it as a tester. Two queues shared `max_concurrent` 2, and the one with two running tasks was deleted. The other delivered two more at once, and the limit listed 2. Removing or replacing the name in the queue's settings did the same.

**Cause.** A partition reports only the limits that its queue names, and the catalog freed every share that a report omitted.

**Fix.** A report also counts the deliveries in flight that are from before the last change of the names. For an omitted limit, the catalog keeps the lower of that and the share's units, and grants nothing.

At first the partition knew these deliveries only in memory, and a new owner took all that were in flight. That [delayed other queues](dropped-limit-counts-later-deliveries.md), so each delivery now stores a hash of its limits. It [needs feature level 5](limit-report-breaks-old-catalog.md).

**Rejected.** Keeping the share while the partition has any delivery is simpler, but a busy queue without a limit always has some, and would keep the units for ever. `laterDeliveriesOfTheQueueKeepNoUnit` guards against that.

**Cost.** The other queues wait for those deliveries. Until then, the partition goes on reporting.

**Tests.** Ten cases of `DroppedLimitTest` fail without the fix. `SharedLimitTest.raisingOrRemovingALimitReleasesMessages` asserted the bug: a count of 0 while four deliveries from under the limit ran. It now expects 4, and 0 after their end.
