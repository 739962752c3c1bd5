# Follow-ups to an ordered queue delayed those to other queues

- Date: 2027-01-09

A model found this as a tester, in the packed layout with one shard and no fault. After 300,000 follow-ups to an ordered queue, one to another queue had not arrived after 15 s. Release 0.3.0 delivers it in 0.3 s.

**Cause.** An outbox relayed to each destination root in order, because the destination kept one high-water mark for each source. [`ArrivalLimit`](ordered-bulk-enqueue.md) holds the first relay until the sequencer has caught up, and so also the later ones to the shard's other queues.

**Failed attempt.** Relays were exempted from the limit of unsequenced tasks, and waited only for a flush. The other follow-up then arrived after 1.8 s, but the backlog moved into the sequencer: an enqueue of one task to the ordered queue still got `OVERLOADED` after 32 s of retries. It also removes the documented bound on the delayed tasks that count as ready.

**Fix.** From feature level 3, the outgoing rows for an ordered queue in a shard name a channel, which has its own relays and its own mark. The row stores its channel, so a new owner or a change of layout compares it with the same mark.
A queue's channel waits for the queue's earlier rows in the shared one, and takes all its new rows while it has any. Follow-ups thus keep their order when the source learns of the setting.

**Cost.** A relay and a mark for each pair of a source root and an ordered queue. Rows that were stored below level 3, or before the source knew of the setting, stay in the shared channel and can still delay others.

**Tests.** `RelayChannelTest`. Its first test fails without the fix, and its second if a change of layout ignores the channel.
