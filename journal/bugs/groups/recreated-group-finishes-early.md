# A group that was created again after a recovery finished early

- Date: 2027-01-09

A model suspected this from reading, and another reproduced it in the simulation. A rollback loses a group's home, but not a partition that had joined it.
After `recover`, the group is created again, gets a message and is closed. It finished while the message was ready.

**Cause.** The partition's tally of the lost group was open, so the enqueue needed no join. The new home never learned of that member.

**Fix.** A tally that no home has confirmed since the recovery admits nothing until its member has joined again. If the group is a new one, it takes over the
messages of the lost one, because a message has only its group's name.

**Failed attempt.** The first version still dropped the old tally when its report found no group. The lost group's messages were then missing from the new
group's count, although their ends were counted. Such a tally now stays while it has messages.

**Cost.** After a recovery or a restore, one more call to the home for each member of a group.

**Test.** `GroupLifetimeTest.groupThatIsCreatedAgainAfterARecoveryWaitsForItsMessages`.
