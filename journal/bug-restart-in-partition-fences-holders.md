# A server that restarted during a partition had its holders fenced

A model found it as a tester of [the conflict reports](bug-blocked-renewal-loses-lease.md), in 1 of 4 runs on real servers. One server was cut off and wrote a queue continuously, and another restarted. A holder that extended on time through the new process got `FENCED`.

The cut-off server learned the new process ID only from its refresh of `members`, every 15 s, and ignored that process's reports until then. After 120 s, each side also removed the other from `members`.

Once a report has proved a partition, a server now reads `members` with each report that it writes. A peer that reports stays listed.

**Cost.** Five more reads a second on each server during a partition, and one a second for up to 4 minutes after the other side's last report.

`IsolatedServerTest.holderKeepsItsLeaseAfterItsServerRestarts` failed before in all 8 cases. The tester's script passed once in each layout.

**Discarded version.** It also read `members` after a plain crash. Three timing-sensitive simulation tests then changed their results: a task in `ResumptionTest` took 3,952 ms, a poll in `StaleOwnerWaitTest` took over 2.5 s, and an expected failure in `GraceAfterFaultTest` passed. Their causes were not examined.

**Still open.** A server that knows of no partition needs up to 15 s to find a new server that is cut off from its start. `holderKeepsItsLeaseThroughANewServerThatNeverReachedAPeer` is the expected failure.

**Attempt.** Reading `members` once a second at all times fixes that case in the simulation. It was not kept: it costs every idle server a read a second, and it hides the open bug in `GraceAfterFaultTest`, whose test needs a replacement first.
