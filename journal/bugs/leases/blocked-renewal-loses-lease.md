# A server expired leases whose renewals waited at another server

- Date: 2027-01-09

A model found it in an overloaded cluster, and [the write pause](isolated-server-expires-held-leases.md) had left it open. While servers were out of each other's views and a write took about a second,
holders that renewed on time were fenced. The pause also hit every root of a server: it suspended leases of up to 1 s, and freed a dead holder's key up to 4.6 s late.

**Cause.** A renewal that cannot commit is a stall, but only its own server knew of it. The other owner paused for a fixed second, and then expired the lease whether or not the renewal had committed.

**Fix.** Servers report their stalls, and [the expiry rule](../../decisions/expiry-rule.md) applies to them.

- `BlockedCalls` and `RootConflicts`: a report lists the roots on which holders' calls wait, and since when.
- `ConflictReports`: it travels in each heartbeat, and in the process object while a peer is unreachable. A stored report that changes proves that its writer runs.
- A deadline waits until each such peer has made a later report without an earlier stall of that root.
- `WritePauses`: only a reported root pauses, and only until a report shows that the peer has committed, or for 4 s.

**Failed attempt.** The first version reported a call only after its first lost CAS. A new owner with slow writes needed almost 5 s to lose one, and the lease had expired by then. In a split view, every open call of a holder is now reported.

**Cost.** For 4 minutes after a peer stops, each server makes one more write a second. During a partition it makes five, and five reads for each peer without a route. Every expiry is then later by a report's age.
If that peer dies, expiries wait 3 s for its next report.

**Limits**, from the code. An expiry waits for at most 20 s, so that a peer that never commits cannot keep dead holders' keys. A peer counts as dead after 3 s and two of its writes without a new report,
which lagging reads can also cause. A server of 0.3.0 neither sends nor reads reports. A report has at most 1,024 roots.

**Test.** `IsolatedServerTest`: `holderKeepsItsLeaseWhileOnlyItsServersWritesAreSlow` and `renewalInAnUncontendedRootEndsWithinAShortTtl` failed before. On three real servers, 48 holders with TTLs of 0.8 to 1 s
were never suspended, and a dead holder's delivery in the contended root was at most 1.1 s late. The overloaded cluster was not run again.

## What remains

A renewal in a root that the other side writes continuously waits until the pause, which needs a report of 0.8 s of waiting. A shorter lease is suspended meanwhile, but not lost.
The fixed pause, which needed no such report, suspended those leases too. `renewalInAContendedRootEndsWithinAShortTtl` is expected to fail.

A dead holder's key waits for the reports, and for the pauses of its root. Beside 16 holders with a TTL of 0.8 s, none of which was fenced, it was up to 2.9 s late on real servers.
`deadHoldersLeaseExpiresOnTimeWhileOtherServersWritesAreSlow` is expected to fail.
