# A task's progress could be another task's state

- Date: 2027-01-10
- Summary: The libraries check the lease after they have read the progress.

A model found it as a tester. A Java consumer that was paused beyond its visibility timeout got another task's result from `getProgress`.

**Cause.** Any version other than the granted one counted as the task's own, which holds only while it has the key. Java did not check that, and Python only before the read.

**Fix.** Both check after the read, and wait out a suspension first. Without the lease, the call fails with `FENCED`. A download has replaced its file by then.

**What remains.** A client learns of an operator's revocation only at its next renewal, and a read before that can return the next holder's state.

**Tests.** `ProgressTest.progressIsRefusedAfterALossDuringItsRead` and `test_progress_is_refused_after_a_loss_during_its_read` failed before.
