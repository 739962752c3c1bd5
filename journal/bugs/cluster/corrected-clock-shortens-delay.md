# A slow clock that was corrected during a restart shortened delays

- Date: 2027-01-09

A model found it as a tester of [the estimate of the downtime](restart-recovers-clock-lag.md). A server's clock was 10 minutes behind, and right after its restart. A delay of 25 s ended after 4 s.

The store's elapsed time started at the earlier of the saved wall time and the modification time of `clocks`, so it included the old offset. It is open.

I used only the modification time, which fixed this case. A second tester then found that a backup rewrites `clocks`, so the downtime before it was dropped, and delayed messages came that much too late.
That needs no wrong clock, so I undid the change. `downtimeBeforeARewriteOfTheSavedClocksCounts` guards it. A fix must tell a rewrite from an offset.

`ColdStartClockTest.correctionOfASlowClockDoesNotCountAsDowntime` is expected to fail.
