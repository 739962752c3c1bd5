# A fast wall clock ended delays in a bucket without a saved cluster time

- Date: 2027-01-09

A model found it by reading, and showed it in the simulation: after a start with clocks an hour ahead, a delay of 30 s ended at once.

**Cause.** A server without peers [checks its wall clock](wrong-clock-shortens-delays.md) against the cluster time in `clocks`. That has none below feature level 3, so in every bucket of 0.3.0, or before its first write.

**Fix.** At feature level 2, or if it replaces a process at its address, the server then reads the catalog, which like every root has the cluster time of its last write, and lists it for the store's time of that write. If its wall clock is certainly ahead of that cluster time plus
the time since on the store's clock, it takes the sum.

The catalog of an idle cluster can be months old, while other roots have a cluster time that has drifted since. A start below theirs would shorten new delays when they load. So a lead of 1 s plus 0.1% of the catalog's age is accepted.

**Cost.** Such a start has one more read and, if a catalog exists, two listings, for which it waits at most 1 s in total.

**Failed attempt.** Reading the catalog also at the first start of a new bucket shifted the random draws of the simulation's directed tests. `ClusterStartTest.machineThatIsGoneDelaysTheStartBriefly`, whose start has a saved time, then took 4,054 ms
of its 4,000. That limit is tight: 40 other moments of the crash took up to 3,999 ms without any fix.

**Rejected.** The store's clock alone would put a cluster with correct clocks behind its own roots whenever the store's is slow.

**What remains.** The wall clock is unchecked if that read or a listing fails or lags, as with a saved time, and in a bucket that only 0.2.0 or earlier has written, whose delays follow the wall clocks anyway.
At level 3, so is that of a server with a new address that reaches no peer before the first write of `clocks`, which follows the first start within about 2 s.

**Tests.** In `ColdStartClockTest`, `upgradeWithClocksAheadKeepsAnExistingDelay` and `restartWithClocksAheadBeforeTheFirstSaveKeepsAnExistingDelay` failed before. Two more show that downtime and drift still count.
`startAtANewAddressWithAClockAheadBeforeTheFirstSaveKeepsAnExistingDelay` is expected to fail; the same start with a correct clock passes.
