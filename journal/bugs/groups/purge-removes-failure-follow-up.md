# A purge removed the failure follow-up that it had caused

- Date: 2027-01-10
- Summary: A partition reserves the groups that a purge has hit until that purge has reached every partition.

A model found it as a tester, with a slow store, and twice in random runs. A group's task and its `failure_follow_ups` were in one queue with several partitions. After a purge the group was `failed`, but its cleanup task never came, for about half of 10 queues. `DeleteQueue` did the same.

**Cause.** A purge is one step on each partition, and a second round for moved messages. The first step made the group fail, and a later one removed its follow-up.

**Wrong guess.** The report blamed the second round, and suggested that it remove only moved batches. But a slow step of the first round removes the follow-up just as well. A selective round would also need a scan, where a purge now changes one counter.

**Fix.** In the commit that removes a group's messages, the partition takes a reservation in the group, and stores it as `open_purge`. The frontend ends these after the last round, before it replies. So no group ends because of a purge until nothing of that purge is left to apply.
That covers later stages that fail with it. Only groups whose failure can reach the purged queue are reserved; see [the delay that this avoids](interrupted-purge-delays-groups.md).

If the frontend dies, a retry replays the steps and ends the reservations. So does any later purge of the queue. Otherwise they end when no retry can follow, with the request's records.

**Rejected without an implementation.** A fence that holds follow-ups at their destination would also stall the other queues of its shard, for minutes after an interrupted purge.

**Cost.** A purge that removes messages of such groups takes one more commit. After one that is interrupted and never repeated, those groups fail about six minutes late. The field needs feature level 5, so the bug remains for groups that were created before the upgrade had ended.

**Test.** `PurgedGroupTest.slowPurgeKeepsTheFollowUpsThatItCauses` fails without the fix, for a purge and a deletion in both layouts. Its other tests cover a retry after a restart, and the timeout, also after a restore.
