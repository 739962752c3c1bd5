# A Java call could be applied twice behind a proxy that retries

- Date: 2027-01-09

**Found by** a model that read the Java client for a mistake that had been reproduced in the Python client.

**Symptom and cause.** After `OVERLOADED`, an enqueue got a new request ID, so that it could use the queue's newer partition count. Any
mutation got one after a refusal of the time in its ID. But the refusal may answer a proxy's second copy of an attempt whose first copy was
applied, and the retry is then a second enqueue. A scripted server showed the new ID; no real proxy was run.

**Fix.** A call has one ID and one partition count. What a refusal reports is used by later calls.

**Cost.** When a new queue is flooded, the enqueues that are already open keep waiting for its first partitions. A call whose ID is ahead
of the cluster time is retried until the time has caught up, or fails at its timeout.

**Tests.** `RequestIdTest.refusedEnqueueKeepsItsIdAndPartitionCount` and `idFromTheFutureIsKeptAndCorrectsTheClock`. They replace two
tests that required the new ID.
