# A cancelled group's messages were delivered after 14 days

- Date: 2027-01-09

A model suspected this from reading, and another reproduced it in the simulation. Group A is cancelled while the follow-ups of group B name it.
If B finished more than 14 days later, those follow-ups were delivered.

**Cause.** A cancelled group that is idle for 14 days ends even if it still counts messages, since a recovery may have lost them. That rule
ignored holds. Once A had ended, no partition knew that it was cancelled.

**Fix.** The rule now waits for every hold (`GroupRules.hasOnlyMessagesInTransit`).

**Cost.** If a rollback loses B but not A's count of its hold, the cancelled A keeps its row and its name. That needs a copy of the bucket whose
objects are from different times.

**Test.** `GroupLifetimeTest.cancelledGroupGetsNoDeliveryFromAGroupThatFinishesAfterTheRetention`.
