# A restart counted the cluster time's lag as downtime

- Date: 2027-01-09

A model, testing [the check of the wall clock](wrong-clock-shortens-delays.md) on a real server, saw a delay of 25 s end after 5 s, in three cases:

- An earlier start had a clock that was 20 s behind, and has been corrected since.
- The store's clock is 20 s behind, and listings lag at the second start. That fix had introduced this case.
- The store's clock is 20 s behind, and the server restarts 10 minutes ahead.

**Cause.** A start compared the absolute times of the cluster, the server and the store, so a constant offset between them looked like time without servers.

**Fix.** `clocks` also has its writer's wall time, and its modification time gives the store's. A start adds the smaller elapsed time to the saved cluster time, and never passes its own wall clock.

**Cost.** A second, concurrent listing at a start without peers, and a few bytes in `clocks` from feature level 3.

**Test.** The three tests of downtime in `ColdStartClockTest`.

`ServerFaultsTest.clockJumpEndsNoLeaseAndADelayOnlyAfterAllServersHaveStopped` then failed once. It expected a jump from before the stop to end a delay, which it rightly no longer does once `clocks` has been saved after the jump.
The clock now jumps again during the stop. The assertions are unchanged. A model that did not write this change confirmed that it is as strict.
