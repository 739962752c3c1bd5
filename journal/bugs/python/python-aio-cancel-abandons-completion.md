# A cancelled asyncio worker neither completed nor refunded a task

- Date: 2027-01-09

A model found it as a tester. Ctrl-C came 1 s after a handler had returned a 50 MB checkpoint, on a link of 3 MB/s. The process exited during the upload, and the task became a dead letter.

Only the handler's call reacted to the cancellation. `run_worker` waited 5 s for the upload's thread, and then left it. It now refunds such a task after that wait; only the first of the completion and the refund takes effect.
[Java's `drain`](../java/java-drain-expires-completing-task.md) had the same gap. The tester saw the blocking worker and `work` behave correctly.

`test_cancelled_asyncio_worker_refunds_a_task_whose_checkpoint_is_being_uploaded` failed before.
