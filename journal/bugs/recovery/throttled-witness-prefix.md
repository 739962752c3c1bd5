# Throttling of the witnesses' prefix stalls calls on every prefix

- Date: 2027-01-09

A model found it as a tester, after calls began to [wait for a witness check](rollback-without-outage-served.md). It is open. It costs availability, and the checks prevent two holders, so the checks stay.

The witnesses are under `0/`. While the store throttles its reads and writes, calls on cold or idle roots of every prefix time out. I suspended the checks after four throttled reads in a row. That left 19 of 24 keys delayed on real
processes, and weakened the detection, so I removed it. A second witness under another prefix [weakened it too](stale-witness-stalls-server.md). `ThrottledPrefixTest.throttledReadsOfTheWitnessesStopNoOtherPrefix` is marked as expected to fail.
