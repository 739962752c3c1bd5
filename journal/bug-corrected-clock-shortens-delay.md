# A slow clock that was corrected during a restart shortened delays

A model found it as a tester of [the estimate of the downtime](bug-restart-recovers-clock-lag.md). A server's clock was 10 minutes behind, and right after its restart. A delay of 25 s ended after 4 s.

The store's elapsed time started at the earlier of the saved wall time and the modification time of `clocks`, so it included the old offset. It now uses the modification time whenever a listing gives one.

`ColdStartClockTest.correctionOfASlowClockDoesNotCountAsDowntime` failed before.
