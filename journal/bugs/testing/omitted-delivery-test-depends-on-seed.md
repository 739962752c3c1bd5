# `OmittedDeliveryTest` reached its situation only with some random sequences

- Date: 2027-01-09

A model found this by running the test with other seeds. With 4 of 16 (3, 7, 9 and 16), the expected failure `unknownDequeueUsesNoAttempt` did not fail, at any of 25 crash times.
An unrelated timer could therefore break the build.

The test needs task leases of 100 ms to expire while the partition's owner is paused. In those runs they did not, and the dequeue succeeded.
An unanswered heartbeat delays expiries, so the result depends on when the next one is sent to the paused server.

The test now runs each crash time in four phases of the heartbeats. Phase 0 is the earlier case, and the assertions are the same. It passes with seeds 1 to 30, and runs four times as many cases.
