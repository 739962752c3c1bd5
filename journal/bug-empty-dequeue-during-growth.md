# A dequeue is empty while a new partition has a message

A model found this as a tester, in 13 of 150 trials with stalling links between servers. It is open. No message is lost.

**Cause.** A new partition stores messages before partition 0 knows the larger span, so the search omits it.

**Unfinished attempt.** A partition delayed its enqueues until partition 0 had committed its catalog entry. That passed the test below, and was not kept.
It would make the first enqueue after each load of a partition fail while partition 0 is unavailable, and it did not cover follow-ups or moves. A fix should store the confirmed version, and delay those too.

**Test.** `PartitionSearchTest.dequeueFindsAMessageInAPartitionThatWasJustAdded` is expected to fail.
