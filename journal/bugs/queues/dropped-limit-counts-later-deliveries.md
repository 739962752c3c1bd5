# A dropped limit counted deliveries that had started after the drop

- Date: 2027-01-10
- Summary: A delivery stores a hash of the limits under which it started.

A model found it as a tester. A queue dropped a limit while a task ran, and started a second task. Then it named another limit, or its server restarted. After the first task had ended, the dropped limit's other queue still got no delivery. The [fix for dropped limits](dropped-limit-frees-running-tasks.md) caused it.

**Cause.** Every load and every change of the names took all deliveries in flight for earlier ones.

**Fix.** A delivery stores `limit_names_hash`. One that started without limits, or under the present ones, is never counted. Adding a name selects no further deliveries.

**First attempt.** The last rule alone needs no stored field, but left the restart open.

**Cost.** 6 bytes for each row in flight of a queue with shared limits. Deliveries from before feature level 5 have no hash, and a drop frees their units at once, as in 0.5.0.

**Open.** A report has one count for all dropped limits. So if a queue's limits change twice, deliveries that started between the changes can count for a limit that the first one dropped. That delays the other queues until those end, and never exceeds the limit. An exact count needs each delivery's names, and a count for each limit; that was not attempted.

**Test.** `DroppedLimitTest.unitsAreFreeOnceTheDeliveriesOfTheLimitHaveEnded` fails without the fix after an added name and after a restart. Its case `remove` is an expected failure.
