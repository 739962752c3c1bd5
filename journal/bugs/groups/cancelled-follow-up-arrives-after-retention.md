# A cancelled group's follow-up was delivered after 14 days in transit

- Date: 2027-01-10
- Summary: A cancelled group no longer ends by time while it has a message in transit.

A model suspected this from reading, and another reproduced it in the simulation. A task's follow-up waited in an outbox, because its destination's root was unavailable. The group was cancelled. When the root returned 14 days later, the follow-up was delivered.

**Cause.** An idle cancelled group ended if only messages in transit remained, on the guess that a recovery had lost them. The destination then joined a group that had ended, and so did not know it as cancelled. [The same rule](cancelled-group-ends-despite-hold.md) had ignored holds before.

**Fix.** The timeout ends only an empty group. After a recovery, a round asks the members' outboxes whether a missing message is lost, so that case needs no guess.

Dropping the follow-ups of an ended group at their destination was rejected: 14 days later the group is forgotten, and a new one can have its name.

**Cost.** The group keeps its row and its name for as long as the follow-up keeps its own.

**Test.** `LateFollowUpTest.cancelledGroupDropsAFollowUpThatArrivesAfterTheRetention` fails without the fix.
