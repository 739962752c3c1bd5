# A dequeue was empty while an ended call still had the messages

- Date: 2027-01-09

A model that tested real servers had seen short dequeues that were empty although a message was deliverable, and left that as a lead. A new check in the simulation showed this cause in 1 of 400 seeds.

A dequeue takes its batch from the backlog, and then acquires the keys of the tasks in it. If it timed out meanwhile, the batch returned only when the acquisitions had ended, which took over 2 s in that seed.
Until then the partition counted no ready message, and answered other dequeues as empty.

Another model showed a variant on real servers: the retry of a dequeue was recorded as empty while its own first attempt had the batch, and so were later dequeues.

A retry now waits for its request's open batch. Messages whose call has ended, or has a record, count as in transit, like those that move between partitions. A dequeue waits for them, or gets `UNAVAILABLE` near its deadline. The batch of a call that is still open does not count:
with steady traffic one is always open, and no dequeue could be empty.

`EmptyDequeueTest.waitsForAMessageThatATimedOutDequeueHasTaken` and `retryWaitsForTheMessagesThatItsFirstAttemptHasTaken` fail without the fix.
