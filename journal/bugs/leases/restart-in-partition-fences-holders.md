# A server that restarted during a partition had its holders fenced

- Date: 2027-01-09

A model found it as a tester of [the conflict reports](blocked-renewal-loses-lease.md), in 1 of 4 runs on real servers. One server was cut off and wrote a queue continuously, and another restarted. A holder that extended on time through the new process got `FENCED`.

The cut-off server learned the new process ID only from its refresh of `members`, every 15 s, and ignored that process's reports until then. After 120 s, each side also removed the other from `members`.

Once a report has proved a partition, a server now reads `members` with each report that it writes. A peer that reports stays listed.

**Cost.** Five more reads a second on each server during a partition, and one a second for up to 4 minutes after the other side's last report.

`IsolatedServerTest.holderKeepsItsLeaseAfterItsServerRestarts` failed before in all 8 cases. The tester's script passed once in each layout.

**Discarded version.** It also read `members` after a plain crash. Three timing-sensitive simulation tests then changed their results: a task in `ResumptionTest` took 3,952 ms, a poll in `StaleOwnerWaitTest` took over 2.5 s, and an expected failure in `GraceAfterFaultTest` passed. Their causes were not examined.

## A server that is cut off from its start

A server that knew of no partition still ended the leases of holders who renewed through such a server. There were two causes.

| Cause | Fix |
|---|---|
| It read `members` only every 15 s | A deadline in a loaded root waits for a read of `members` that started after it. If that shows a new, unreachable process, deadlines wait for its heartbeat or report, for at most 6 s |
| If the address had been silent for 120 s, it removed the new process from `members` without ever reading its reports | Silence counts only against the process that was known at the address |

**Cost.** One read for each expiry, at most ten a second on a server, in parallel with the expiry's commit. While that read fails, an expiry is 3 s late. An idle server reads no more than before.

**Limits.** The holder can be suspended until the reports start: its longest renewal took 2.3 s on real servers. A read of `members` that lags, or fails for 3 s, still hides the new server; `holderKeepsItsLeaseThroughANewServerWhileReadsLag` is expected to fail.

**Tests.** `holderKeepsItsLeaseThroughANewServerThatNeverReachedAPeer` failed before, and passes with 30 seeds in each layout.

**Failed attempts for lagging reads.** Neither kept the lease in that test, whose reads lag by 15 s, in either layout.

| Attempt | Result |
|---|---|
| Each read of `members` before an expiry is confirmed by writing the same body with `If-Match`. After a failed precondition, the read is repeated for up to 20 s | The rest of `IsolatedServerTest`, `PeerDiscoveryTest` and `MembershipTest` passed. It adds a write to each of those reads |
| The same, and deadlines wait 40 s instead of 6 s for a new process | A trace showed that the write detected the stale list and held the expiry for 8 s. The lease still ended 13 s after the holder had moved to the new server. `laggingReadsDelayNoExpiryAfterARestartOfAllServers` failed: a dead holder's key with a TTL of 1 s was still held after 30 s |

By the code, the new server's conflict reports arrive through the same lagging reads, so a current list is not enough.

**Discarded attempt.** Reading `members` once a second at all times costs idle servers too, and misses a server that started in the last second.
