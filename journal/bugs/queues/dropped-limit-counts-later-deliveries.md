# A dropped limit counted deliveries that had started after the drop

- Date: 2027-01-10
- Summary: Adding a limit no longer counts later deliveries for a dropped one. A load of the partition still does.

A model found it as a tester. A queue dropped a limit while a task ran, started a second task, and then named another limit. After the first task had ended, the dropped limit's other queue still got no delivery. The [fix for dropped limits](dropped-limit-frees-running-tasks.md) caused it.

**Cause.** Every change of the names took all deliveries in flight for earlier ones.

**Fix.** Only a change that removes a name does.

**Open.** A load of the partition, or the removal of a second name, while the first limit still counts deliveries takes them all. That delays the other queues until those end, and never exceeds the limit. An exact count needs each delivery's limits in its row, and a count for each limit in the report; that was not attempted.

**Test.** `DroppedLimitTest.unitsAreFreeOnceTheDeliveriesOfTheLimitHaveEnded` fails without the fix for `rename`. Its case `restart` is an expected failure.
