# A dequeue was empty after a failed read

- Date: 2027-01-09

A model found this with the simulation's check of empty dequeues, in seeds 248 and 1104 of commit 13f80577. One dequeue failed, and the next ones were empty although the store had recovered.

**Cause.** Three back-offs hide messages after a failed read, so that others can pass: 1 s for a run and the retries behind it, 5 s for a claimed message, and that of a lane whose rows could not be read.
The partition took each for an absence of messages.

**Fix.** Such messages are *withheld*. A dequeue takes other messages, also from other partitions, or waits, and gets `UNAVAILABLE` near its deadline.
A message that is known to be corrupted is not withheld, so a queue with nothing else is still empty between its turns. A missing object cannot be told from a late one, so its queue is never empty until the message is deleted.

The 5 s are stored like an ordinary delay, so from feature level 3 the partition also stores their end for its next owner. During the upgrade it cannot, and that owner answered as empty.
So below that level the message goes to the end of the retry lane without a delay. While its object stays unavailable, that costs more failed dequeues.

**Tests.** `EmptyDequeueTest.waitsForMessagesThatWereUnavailableForAnEarlierDequeue`, `DamagedMessageTest.dequeueWaitsForARetryWhoseBodyWasUnavailable`, `nextOwnerWaitsForARetryWhoseBodyWasUnavailable` and `corruptedRunHidesNoRetryAndAllowsEmptyReplies` fail without the fix.
