# An ordered queue reordered one completion's follow-ups

- Date: 2027-01-09

A model suspected this in a review, and another showed it as a tester: 14 tasks of one key, 7 MiB in all, were delivered as 8, 0, 9, 1 and so on. The queue had had two partitions before it got `ordered_by_key`.

The source routed the follow-ups by its outdated partition count, to a retired partition. That partition forwards new tasks to partition 0, but stored them itself once 4 MiB of moves were pending, or at once under memory pressure.
Consumers then took tasks from both partitions.

In an ordered queue, a retired partition now always forwards. Its outbox can therefore exceed 4 MiB, by what the sources had routed to it before its first reply told them the count. Refusing the relay until there is space would have kept that reply from them.

`OrderAndLimitTest.largeFollowUpsKeepTheirOrderThroughARetiredPartition` fails without the fix.
