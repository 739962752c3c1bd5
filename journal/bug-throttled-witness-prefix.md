# The checks for a rollback stall calls in two cases

A model found both as a tester, after calls began to [wait for a witness check](bug-rollback-without-outage-served.md). Both are open. They cost availability, and the checks prevent two holders, so the checks stay.

**The store throttles reads and writes of prefix `0/`.** The witnesses are there, so calls on cold or idle roots of every prefix time out. I suspended the checks after four throttled reads in a row. That left 19 of 24 keys delayed on real
processes, and weakened the detection, so I removed it. A second witness under another prefix was not tried. `ThrottledPrefixTest.throttledReadsOfTheWitnessesStopNoOtherPrefix` is marked as expected to fail.

**Opaque tags, lagging reads and failed writes together.** With stale reads every check is a write. One with an unknown outcome loses the witness's tag, and the server's commits wait for a fresh read. With 5 s of lag and 1% errors,
163 of 485 renewals took over 2 s, against 12 of 632 in release 0.3.0. No fix was tried. Waiving the checks on such a store would bring the repeated tokens back.
