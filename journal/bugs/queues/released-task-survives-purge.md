# A task whose lease had been released survived a later purge

- Date: 2027-01-09

A model suspected this as a tester, and another reproduced it on real servers with a stalling link, in 7 of 12 trials.

**Cause.** As with [a nack](nacked-task-survives-purge.md), `Release` and `PutState` with `release` were answered once the key had committed. A purge that overtook the hand-over saw a task in flight, and left it.

**Fix.** The frontend has no receipt here, so the key's reply carries the task's result for as long as the partition has not confirmed it. That covers a retry too. The frontend hands it over before it answers.
`Revoke` needs nothing, because the key stays held.

**Cost.** These calls take two commits in sequence for a task's lease, and end with `OUTCOME_UNKNOWN` while its partition is unavailable. Other leases are not affected. A frontend or a key's owner of 0.3.0 answers as before.

**Test.** `NackedTaskTest.purgeRemovesATaskWhoseLeaseWasEndedByItsToken`.
