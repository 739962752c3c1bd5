# A new server without contact ended the leases that its peers renewed

- Date: 2027-01-09

**Found by** a model, as a tester on real servers. A server started behind blocked links, took over every root and wrote some of them continuously. Holders who renewed on time through the other server lost their leases: 7 of 8 with stalled connections, and 8 of 8 with closed ones.

**Cause.** The running servers wrote no [conflict reports](blocked-renewal-loses-lease.md) until they found the new one in `members`: after up to 15 s, or when the deadline had passed. The new server took their silence for death.

**Fix.** It has two parts, since a new server cannot tell a firewall's refusal from a stopped process's.

- `RunningPeerDetector`: while listed processes neither answer nor refuse, a new server reads `clocks` for 5 s. If one of them rewrites it, deadlines wait for their heartbeats or reports, for at most 20 s.
- `ConflictReports`: once a holder's call has been blocked for 400 ms after a failed precondition, its server reports and reads `members`, although it knows of no unreachable peer.

**Failed attempts.**

- The second part first started at a lost CAS. Where writes are slow enough to be hedged, each conflict ends as `Predicted`, and the first loss came after 4 s. A second prediction in a row now starts the stall too; starting it at the first made healthy servers report after a hedged write.
- With reads that lagged by 5 s, the detector saw a stopped process's last writes after the loss of all hosts, and an expiry was 13 s late. It now gives up unless the server can read its own process object within five ticks.
- Not built: waiting for every silent peer. Each replacement of all hosts would delay expiries by 20 s.

**Cost.** Up to 25 reads at such a start, and a write and a read a second while calls are blocked. On a new server without contact, a dead holder's key can be 20 s late until the others report.
By the code, three stale reads of `clocks` at the start can cause that delay after the loss of all hosts too.

**What stays open.** If connections are refused, or reads lag, only the second part applies. By the code, it needs about 2 s from the first blocked call to the deadline.
`newServerWithRefusedConnectionsWaitsForARenewalShortlyBeforeTheDeadline` is expected to fail. Waiting for peers that refuse would let stale reads of `clocks` delay expiries after any restart of all servers.

**Tests.** In `PeerDiscoveryTest`, `newServerWithoutContactKeepsLeasesThatItsPeersRenew` and `newServerWithoutContactWaitsForARenewalShortlyBeforeTheDeadline` failed before. Both cases on real servers then lost no lease.

**Open cost.** A tester, a model, killed the peer after the new server had seen it run. A dead holder's key was then 17.5 s late, against 0.3 s before the fix, because the detector stops reading `clocks` once it waits.
The fix stays, since a lost lease is worse than a late one. There was no time for an attempt. `PeerDiscoveryTest.peersThatStopAfterANewServerHasSeenThemDelayNoExpiry` is expected to fail.
