# A fast wall clock at the first start of a restored bucket ends delays (open)

- Date: 2027-01-09

A model found it as a tester. With the wall clock 1 h ahead, a real server delivered a message with a delay of 30 minutes at once. The same start on the original bucket did not, nor did a correct clock after the restore.

**Cause.** The restored `clocks` has no cluster time, and `members` has no predecessor, so the server does not [check its clock against the catalog](../cluster/fast-clock-without-saved-time.md).

**Failed attempt.** `Membership.mayHaveUnsavedTime` was also true for a generation above 0, which leaves the start of a new bucket unchanged. The existing delay was then kept, and `ClusterStartTest` passed.
But with correct server clocks and a store whose clock is 20 s behind, a new delay of 30 s ended after 19.8 s, so the change was undone.
By reading: a restore rewrites the catalog, whose modification time then no longer shows the store's offset. The server starts at the store's time, and its cluster time jumps when it loads a key root that is ahead of that.

**Not tried.** The backup could record the latest cluster time of all roots, and the restore could store it in `clocks`.

**Tests.** In `ColdStartClockTest`, `firstStartAfterARestoreWithClocksAheadKeepsAnExistingDelay` is expected to fail, and `firstStartAfterARestoreKeepsAnExistingDelay` is its control.
`firstStartAfterARestoreWithTheStoreClockBehindKeepsANewDelay` passes, and failed with the attempt.
