# Follow-ups never arrived in a queue with `max_messages_per_item` of 1

- Date: 2027-01-09

A model found this as a tester. 60 tasks completed with 1,000 follow-ups each. 1,000 arrived, 59,000 stayed in `outgoing_count`, and the bucket gained 11,000 objects a second without end.

A relay was limited only by its bytes, and its destination accepts all of it or nothing. With one object for each message, the writes outlasted the call's 10 s. `Inbox` then dropped
the written items because the call had expired, and the source sent the same relay again. Moved messages take the same path.

Three changes end it:

- `Inbox` publishes a relay's items also after the call has expired. That is safe, because the source can only repeat the relay and the mark answers the repeat. A repeat that arrives during
  the writes is refused, and writes nothing. This alone delivers the oversized rows that 0.3.0 has stored.
- An outgoing row and a relay are closed once they have 10,000 messages, so a change of owner repeats few writes.
- `ItemStager` keeps at most 256 writes open for one group of arrivals, because more overflowed the store client's queue. It stops when every enqueue of the group has expired.

Halving a relay after a timeout was considered and not built: one row can be too large by itself, and a row has one number.

The cost is for queues with small items, and for large backlogs: 10,000 items take 40 rounds of writes, and one source relays about 10,000 messages to one destination in each round trip.
An enqueue whose items cannot be written within its timeout still fails, and must be sent in smaller batches.

`SlowRelayTest.followUpsArriveAndNoRepeatWritesTheirItemsAgain` counts 0 of 10,000 follow-ups without the fix.
