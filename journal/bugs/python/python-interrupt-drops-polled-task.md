# Ctrl-C dropped the task that a poll had just returned

- Date: 2027-01-09

A model found it as a tester, in 9 of 2,490 interrupts. The task's attempt was used without a handler call.

[The fix for a completion's next task](python-interrupt-drops-next-task.md) left the same gap after a poll: nothing owned the task between the poll's return and its `with` block.
The worker now keeps the polled task until that block is entered, and refunds it if it ends earlier. The asyncio worker uses the same loop. Java has no asynchronous exceptions.

`test_polled_task_is_refunded_after_an_interrupt_before_its_block` failed before.
