# A poll that is cancelled before its command is sent takes messages

**Open.** A model found it by reading, after [the fix for cancelled waits](bug-cancelled-poll-takes-message.md), and another reproduced it in the simulation.
A long poll that is cancelled while it waits in `PartitionWindows`, or while a partition commits its redirect, still takes a ready message. That uses an attempt, and hides the message for its visibility timeout.

**Cause.** `Attempt.cancel` reaches only the open command. A later command of the attempt is a dequeue without a wait, and does not know of the cancel.

**No fix was tried.** The front end cannot answer by itself, because the partition must record the empty result, or replay an earlier one. A cancel that follows the command arrives after the claim.
What is left is to create the later command's `Call` with `isWaitCancelled` set. That changes the path of every cancelled dequeue, so it needs long runs of the simulation.

**Test.** `CancelledPollTest` has both cases, expected to fail.
