# `work --wait --concurrency` killed its commands in an outage

- Date: 2027-01-09

A model found it as a tester. With the servers down for 55 s, `work` exited with 85 and killed a suspended command. After 130 s the refund was lost too, and the task became a dead letter.

**Cause.** With `--wait`, a consumer's failed dequeue ended the worker, which interrupted the consumers that had a command.

**Fix.** The dequeue is retried while any consumer has a delivery. The Java and Python workers always retry. It has no cost.

**Test.** `WorkCommandTest.failedDequeueOfAnIdleConsumerEndsNoCommand` failed before.
