# Follow-ups to an ordered queue delay those to other queues (open)

A model found this as a tester, in the packed layout with one shard and no fault. After 300,000 follow-ups to an ordered queue, one to another queue had not arrived after 15 s. Release 0.3.0 delivers it in 0.3 s.

**Cause.** An outbox relays to each destination root in order, because the destination keeps one high-water mark for each source. [`ArrivalLimit`](bug-ordered-bulk-enqueue.md) holds the first relay until the sequencer has caught up, and so also the later ones to the shard's other queues.

**Failed attempt.** Relays were exempted from the limit of unsequenced tasks, and waited only for a flush. The other follow-up then arrived after 1.8 s, but the backlog moved into the sequencer: an enqueue of one task to the ordered queue still got `OVERLOADED` after 32 s of retries. It also removes the documented bound on the delayed tasks that count as ready.

**Not tried.** A relay queue and a mark for each destination queue, which changes stored data.

**Test.** `KnownOrderIssuesTest.followUpsToAnOrderedQueueDoNotBlockThoseToAnotherQueue` is an expected failure.
