# A schedule's occurrences overtook each other in an ordered queue

- Date: 2027-01-10
- Summary: The catalog sends all its follow-ups to partition 0.

A model suspected from reading that a retired partition of an ordered queue delivers follow-ups out of order. Another reproduced that for schedules, in both layouts: four backfills of one date each were delivered as 2, 4, 1, 3.

**Cause.** The catalog routed its tasks by its loop's cached partition count, which can be from before `ordered_by_key`. A task that went to a retired partition was forwarded from there, and a later one that went to partition 0 arrived first.

**Fix.** The catalog's follow-ups always go to partition 0, in one channel, so they keep their order whatever any cache says, and also across the change of the setting.

**Refuted for completions.** One completion has one batch for each queue, which gives each key one destination, and [a retired partition forwards all of it](ordered-follow-ups-reordered.md) in order.
Follow-ups of different completions can pass each other on that detour. They can on different servers too, and take their positions when they reach the queue.

**Rejected without an implementation.** A retired partition could confirm a relay only once it has forwarded it. Shards bundle their relays, so two ordered queues could then wait for each other. It would not order two backfills either, since those do not wait for each other's relay.

**Cost.** In a queue with several partitions, a scheduled task, and in `objects` a group's follow-up, may need one more move.

**Test.** `LateFollowUpTest.occurrencesKeepTheirOrderAfterTheirQueueHasRetiredPartitions` fails without the fix.
