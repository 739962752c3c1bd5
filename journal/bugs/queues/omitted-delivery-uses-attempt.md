# A successful dequeue used the attempt of a task that it omitted

- Date: 2027-01-09

A model found this with the simulation's check of unseen attempts, in seed 791 of commit 13f80577.

**Cause.** The partition's owner committed a claim of several tasks, and crashed before its reply. The server that had forwarded the call sent it to the next owner, which replayed the record without the task whose lease had ended.
The client saw one successful call, and that task later came with attempt 2. With `max_attempts=1` it became a dead letter that no consumer had seen.

**Fix of the answer.** Such a replay was already `OUTCOME_UNKNOWN` if it omitted every delivery. Now it is if it omits any, and the client's retry gets those that remain.
The cost is that a caller that does not retry loses those too.

**Fix for an owner that outlives its reply.** Only its memory knew of [an unsent delivery](../../decisions/unsent-deliveries.md), so any change of owner before the expiry used the attempt.
From feature level 3, the request's last failed reply stores `is_unsent`, and a replay clears it in the commit that precedes its own reply. That costs one write after such a failure.

**Still open.** The attempt stays used if the owner crashes or loses the partition between the claim's write and that mark, or if the reply is lost after it left.
A crash just before the reply and one just after it leave the same bucket, so a refund for the first would deliver the second more than `max_attempts` times.
A refund on the forwarding server's word was rejected without an implementation, for two reasons:

- That server knows only that *it* passed on no reply. A retry through another server, or a proxy's copy, may have received the task from the old owner, and both histories leave the same bucket.
- The delivery ends before the replay arrives. By then another consumer can have received attempt 2, or a dead letter can have been reported.

A second write for each delivery only moves the crash point: it either precedes the reply, or follows it.

**No server can refund it (2027-01-10).** Take the last write that an owner completes before it sends a delivery, under any protocol. Let the owner crash just before the send, or just after it, when the reply is already on its way.
Both leave the same bucket, and the consumer of the second may crash before any further call. So the next owner acts alike in both. If it refunds, the second message is delivered more than `max_attempts` times; if not, the first has used an attempt unseen.
`crashesBeforeAndAfterTheReplyLeaveTheSameBucket` builds both histories, and compares every object.

| Attempt | Result |
|---|---|
| Store every claim as `is_unsent`, and clear that in a commit after the reply | Built. `unknownDequeueUsesNoAttempt` then passes, but a message with `max_attempts=1` is delivered twice, and 4 of 100 random seeds fail, since two consumers get the same `attempt`. It also adds a commit after each dequeue. Rejected |
| Refund when the client retries | Not built. A request ID may be repeated by a client or proxy that already has the reply, so the server cannot take a retry as proof. That needs a new statement in the API, and helps no consumer that has gone |
| Keep the knowledge in the process | Built for the case that it can decide: [a reload of the owner's own version](reload-forgets-unsent-delivery.md) |

Counting is the safer side: the message is a dead letter that can be redriven, where a refund would silently repeat work that was meant to run once.

**Tests.** `OmittedDeliveryTest.successfulDequeueUsesNoAttemptOfATaskThatItOmits` and `UndeliveredAttemptTest.deliveryOfTimedOutDequeueUsesNoAttemptAfterACrash` fail without the fixes.
`OmittedDeliveryTest.unknownDequeueUsesNoAttempt` is expected to fail.
