# A cancelled group kept the next group from finishing

- Date: 2027-01-09

A model found this as a tester. In a chain of three groups, the second was cancelled. The third, closed and empty, did not finish for as long as the first stayed open.

**Cause.** A group holds the groups that its follow-ups name, and ended those holds only with its own end. A cancelled group ends only once nothing holds it and its running tasks have ended.

**Fix.** The cancel ends the holds, since the follow-ups will never be sent. A running task that adds to another group has a hold of its own. For a group that 0.3.0 has cancelled, repeat the cancel.

**Test.** `GroupsTest.doesNotWaitForACancelledGroupThatCannotEndYet`.
