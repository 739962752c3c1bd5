# Servers kept exchanging their roots while every write took over 1.2 s

- Date: 2027-01-09

A model found this by running `SlowRelayTest` with other seeds. With writes of 1.5 s and seed 15, none of 10,000 confirmed follow-ups had arrived after 90 s. They took 120 s,
because the destination changed its owner repeatedly, and each new owner wrote the items again.

The store counts as silent after 1.2 s without a successful write, so one slow write on an otherwise idle server is enough. Its peers then probe the store in every tick,
and count as responding for as long as those probes return. By then a server is waiting for its next write, concludes that it alone is cut off, and stops owning for about 400 ms.
That move causes further writes and probes. Two servers left the view in turn, about every 3.5 s each, until the run ended.

`AbsenceTracker` now keeps the roots until the silence exceeds twice the write latency of the fastest responding peer, which heartbeats already carry, or the store counts as down.
The cost: while its peers' writes take over 0.7 s, a server that has lost the store keeps its roots for up to 3.6 s instead of 1.2 s.
The latency is a median of recent writes, so roots can still move in the first seconds of a slowdown. No other fix was tried.

`MembershipTest.steadilySlowWritesMoveNothingUntilAServerIsCutOff` counts 24 to 170 changes of the view without the fix, and none with it.
On real processes behind a proxy that delays writes by 1.5 s, release 0.3.0 changed its view 26 times in 30 s, and the fixed code never. A cut-off server left the view after 2.3 s and 4.0 s.
