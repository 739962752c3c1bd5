# An interrupted purge kept every group that it had hit open for six minutes

- Date: 2027-01-10
- Summary: A purge reserves only the groups whose failure can send follow-ups to the purged queue.

Models found it in the random simulation, as "No progress: the group g12 does not end" (seeds 122 and 49, on different commits). No release has it: the [fix for lost failure follow-ups](purge-removes-failure-follow-up.md) caused it.

**Cause.** A partition reserved every group that lost a message, until the purge had ended. If the purge's server died and nobody repeated it, they stayed open for as long as a retry could come. Most had nothing to lose, since their failure follow-ups go to another queue.

**Fix.** A group stores `failure_queue_mask`, a Bloom filter of the queues of its failure follow-ups. It includes the masks of its later stages, which exist before it and fail with it. Members get the mask when they join, and a partition reserves a group only if the mask has its queue. Every other group fails at once, as in 0.5.0.

**Rejected without an implementation.**

- A short timeout: a later retry would remove the follow-ups again.
- Letting the partition finish the purge: that would remove messages that were enqueued long after the call had failed.
- A list of names instead of the mask: it would grow with the stages of a pipeline.

**Cost.** Up to 9 bytes in each count record, and 10 in the group's row. A group whose failure follow-ups do go to the purged queue still waits for the retry, or for six minutes. So does a false match of the mask: by calculation, about 1 pair of queues in 70,000 if the pipeline has one failure queue, and 1 in 180 if it has five. Groups from before feature level 5 have no mask, and are not reserved.

**Test.** `PurgedGroupTest.interruptedPurgeDelaysNoGroupWhoseFollowUpsGoToAnotherQueue` fails without the fix in both layouts. `retryAfterARestartKeepsTheFollowUps` now covers later stages too.
