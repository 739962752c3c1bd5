# A task that arrived after `stop` got a whole grace period

- Date: 2027-01-09

A model found it as a tester. An idle worker with `grace_period=8` got SIGTERM, and a task reached its open poll 3 s later. SIGKILL came
after 10 s, before the interrupt, and the attempt was used.

The worker started the handler, and the period counted from the first time that a running handler's timer saw the stop.

A task that arrives after `stop`, by a poll or as `next`, is now refunded without a handler call. Every remaining handler has a timer that
sees the stop within 0.25 s. The cost is one nack.

Test: `test_task_that_arrives_after_stop_is_refunded`.
