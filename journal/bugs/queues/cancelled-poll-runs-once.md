# A poll that was cancelled before its command was sent took messages

- Date: 2027-01-09

A model found it by reading, after [the fix for cancelled waits](cancelled-poll-takes-message.md), and another reproduced it in the simulation.
A long poll that was cancelled while it waited in `PartitionWindows`, or while a partition committed its redirect, still took a ready message. That used an attempt, and hid the message for its visibility timeout.

**Cause.** `Attempt.cancel` reached only the open command. A later command of the attempt was a dequeue without a wait, and did not know of the cancel.

**Fix.** The later command starts with its wait cancelled. It is still sent, because the partition must record the empty result, or replay an earlier one.

**Test.** The first two tests of `CancelledPollTest` fail without the fix.
