# A link that never worked in one direction had holders fenced

- Date: 2027-01-09

**Found by** a model, as a tester on real servers. One server could call another, but not the reverse, from its start. The second server owned every root and wrote some continuously. 3 of 8 holders who renewed on time through the first lost their leases.

**Cause.** A server ignored the content of a heartbeat from a process that had never answered one of its own, and so the [conflict report](blocked-renewal-loses-lease.md) in it. The caller reached all its peers, and stored no report.

**Fix.** A server takes the report from the newest request of any admitted process, and counts gaps between its requests as stalls. The process still enters the view only through a response.

**Cost.** None while links work in both directions.

**Tests.** `PeerDiscoveryTest.holderKeepsItsLeaseIfCallsFailInOneDirectionFromTheStart` failed before, in both directions and layouts. On real servers, no holder then lost its lease.
