# A repeated `CreateGroup` returned an outdated status

- Date: 2027-01-09

A model found this as a tester. In about two calls of three, the `pending_count` of a repeated `CreateGroup` omitted enqueues that had returned before it.

Members report their tallies at most every 100 ms. `GetGroup` therefore waits for a round, but `CreateGroup` always answered from the last reports. It now waits for a round too if the group has a member.
That costs a repeated creation a write in each of the group's partitions; a first one costs nothing more.

`GroupsTest.repeatedCreationCountsEveryEarlierEnqueue` fails without the fix.
