# A group that had lost a follow-up neither finished nor failed

- Date: 2027-01-10

A model, testing the operator's tools, lost the root of a pipeline's second queue and recovered the bucket. The group stayed closed with one pending message, so the run that had really lost work raised no alert.

**Cause.** A follow-up is counted as added at its source, and as done at its destination. With the destination lost, the difference stays, and looks like a follow-up in transit.
Also, nothing started a round after the recovery, so the group root kept the lost member's stored count until a client read the group.

**Fix.** A recovered group runs a round when it is loaded. If it then waits only for messages in transit, its rounds ask each member whether its outbox has relayed all that it held at the count record's revision.
If all say so, and one further round finds the same counts, the missing messages are lost. The group ends, and counts them as removed. A follow-up whose object is lost or damaged counts as lost too, with those that wait behind it. A member on 0.5.0 never says so, so no feature level is needed.

| Other option | Why not |
|---|---|
| End as soon as no member stores a message | The failure follow-ups could run beside a follow-up that was only slow |
| A timeout | The same, during an outage of the destination |
| Wait for an empty outbox | A busy queue never has one |

My first test expected a loss too early. The source drops a relayed row only in its next commit, so it sent the follow-up again, and the group rightly waited.

**Cost.** One more round for each recovered group, and one every 2 s while its follow-ups are in transit.

**Test.** `RecoveredPipelineTest.groupFailsAfterTheLossOfAFollowUp` and `groupFailsAfterTheLossOfAFollowUpsObject`. `recoveredGroupWaitsForAFollowUpInTransit` guards the other side.
