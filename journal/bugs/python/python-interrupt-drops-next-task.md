# Ctrl-C dropped the task that came with the last completion

- Date: 2027-01-09

A model found it as a tester, in 7 of 655 interrupts of a busy worker. The task's attempt was used without a handler call. Another 3 of about 1,900 interrupts were ignored.

Nothing owned the delivery between the completion's reply and the next task's `with` block. The ignored interrupts arrived inside the finalizer of an ended task.

The consumer now keeps the completion until that block is entered. If the worker ends before that, it repeats the call under its request ID and refunds what it has delivered.
A handle's finalizer is detached when its lease ends. The cost is up to two more calls when a worker is interrupted.

Tests: `test_next_task_is_refunded_after_an_interrupt_that_follows_its_reply`, `test_ended_task_has_no_finalizer_that_could_swallow_an_interrupt`.
