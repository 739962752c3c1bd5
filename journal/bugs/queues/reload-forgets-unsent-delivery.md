# A reload of a partition used the attempt of a delivery that was never sent

- Date: 2027-01-10
- Summary: A process that loads its own version of a root again keeps its knowledge of unsent deliveries.

A model found it as a tester, with one server and a slow store behind a gateway that repeats writes. With `max_attempts=1`, 1% to 10% of the tasks became dead letters that no reply had contained.

**Cause.** The repeat of a write gets a 412, so the owner discards the root and loads the claim that it has just written. Only memory knew that [the delivery was unsent](../../decisions/unsent-deliveries.md), and a loaded delivery counts as sent. If the lease ended before the replay's commit, the attempt was used.

**Fix.** `UnsentDeliveries` passes the unsent deliveries of a closed root to its next load, which stores them as `is_unsent`. Three details make that exact:

- It applies only if the loaded `commit_id` is one that this process wrote or loaded. Matching the delivery's nonce would not do: another owner may have replayed and sent it in between, and a refund would then exceed `max_attempts`.
- A reply of the closed root can still be reading a body. The handover withdraws its rows, so it ends as `OUTCOME_UNKNOWN`.
- A delivery that expired in the commit that failed is passed on too. So are those of a version that a stale read has skipped.

**Cost.** One commit after such a reload, which its replay needs anyway. A delivery does no further work.

**Test.** `RepeatedClaimWriteTest.deliveryThatNoReplyContainedUsesNoAttempt` fails without the fix. `deliveryThatWasSentUsesItsAttempt` guards the other direction.
