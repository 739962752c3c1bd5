# A dequeue was empty while a new partition had a message

- Date: 2027-01-09

A model found this as a tester, in 13 of 150 trials with stalling links between servers. No message was lost.

**Cause.** A new partition stored messages before partition 0 knew the larger span, so the search omitted it.

**Fix.** At feature level 3, the catalog gives out an entry with a larger span only once partition 0 has committed that span
(`QueueAnnouncer.confirmSpan`, `pending_span`). No partition opens without the entry, so this covers enqueues, follow-ups and moves.
Every growth has the resident row of an announcement, from which the catalog's next owner resumes.

**Cost.** A growth takes one more commit of partition 0, and is announced to every partition. If partition 0 is unavailable during an announcement,
calls that need the queue's entry from the catalog can fail until it is back. A damaged partition 0 delays nothing.

**Failed attempts.**

- Each partition delayed its enqueues until partition 0 had committed its entry. The first enqueue after each load
  then depended on partition 0, and follow-ups and moves were not covered.
- The catalog sent partition 0 the whole entry first. Partition 0 passes an entry on before its commit, which a crash can prevent.
  In 12 of 63 seeds, a new partition opened first.

**Still open.** Below feature level 3, that is until the upgrade from 0.3.0 has ended, the dequeue is still empty: in 14 of 96 simulated trials.
A 0.3.0 owner of the catalog gives out the entry at once, and one of partition 0 neither stores nor searches `pending_span`. The first attempt above needs neither, but an old owner of the new partition would not delay anything.

**Tests.** `PartitionSearchTest.dequeueFindsAMessageInAPartitionThatWasJustAdded` fails if `markSpanUnconfirmed` does nothing. `dequeueFindsAMessageInANewPartitionBelowFeatureLevel3` has the expected failure.
The first version of the test passed without the fix. The store's latency outlasted its stall, and it stalled only one of the two links on which partition 0 learns the span.
