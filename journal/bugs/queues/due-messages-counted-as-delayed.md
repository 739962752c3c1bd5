# Ready messages were counted as delayed while they moved

- Date: 2027-01-09

A model found this as a tester. While a queue gained partitions, `GetQueue` counted up to 1,700 of 2,000 messages as delayed, although their delays had ended.

Messages in transit are counted from two pairs of totals, for ready and for delayed moves. `MessageMover` chose the delayed pair for any run with a due time, also a past one.

A run that is due when it leaves now loses its due time, and keeps that as the time at which it became ready. This costs nothing. A run whose delay ends on the way still counts as delayed until it has arrived.

`QueueStatisticsTest.dueMessagesCountAsReadyWhileTheyMove` fails without the fix.
