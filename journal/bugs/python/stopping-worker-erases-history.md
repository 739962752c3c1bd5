# A stopping worker erased a task's history

- Date: 2027-01-10
- Summary: A refund after a stop waits until the open polls have ended.

A model found it as a tester. With `concurrency=16`, a task that became ready just after the stop was received and refunded 16 times, which replaced its last 5 attempts.

**Cause.** Polls stay open for up to 5 s after a stop, and each refund made the task ready for the next one.

**Fix.** The worker keeps such a task until its other polls of that queue have ended, which its exit waits for anyway. The first fix gave the refund a delay instead, which could outlast the worker. Closing the polls was rejected: a delivery on its way would be lost, and would use an attempt.

**Cost.** That task reaches another worker up to 5.25 s later.

**Test.** `test_stopped_worker_hides_a_refunded_task_from_its_open_polls` failed before.
