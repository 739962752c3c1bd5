# An idle Python worker ignored `stop` during an outage

- Date: 2027-01-09

A model found it as a tester: with all servers down, `stop` and a cancellation took 30 s, not 5.

The dequeue's retries ran until the client's `timeout`. A silent server could also hold one attempt for longer than 5 s.

A stopped worker now sends no further attempt. It polls on another thread and waits for it for at most 5 s; a later delivery is refunded.
A dequeue with an unknown outcome is repeated in the background under its ID, and what it has delivered is refunded.

Checking a bug of the Java worker against Python showed that `KeyboardInterrupt` or `SystemExit` during `lease`, `dequeue`, `receive_task`,
a poll or a completion with `next` dropped a grant that was on its way. Those calls are settled and given back in the same way.

The costs: a thread start for each poll, and the exit of a process waits up to 3 s for a refund, or 8 s after Ctrl-C on an idle worker.
If no server answers by then, an attempt that was delivered stays used.

Tests: `test_stopped_worker_leaves_an_unknown_dequeue_to_the_background`, `test_stopped_worker_does_not_wait_for_a_silent_server`,
`test_delivery_of_an_interrupted_call_is_refunded`, `test_lease_of_an_interrupted_call_is_released`.
