# The write pause expired short leases

- Date: 2027-01-09

A model found it as a tester of [that pause](isolated-server-expires-held-leases.md), before any release had it. During a partition, 16 of 16 holders with a TTL of 0.8 s were fenced.

A renewal sets its deadline when it is applied, and then waited in the pause for its commit. The pause counted as no stall, so there was no grace period. The time for which a mutation waits there now counts as one.

**Cost.** During a partition, leases of up to 1 s are still suspended, about 9 times in 15 s. Release 0.3.0 suspended none. [A later fix](blocked-renewal-loses-lease.md) limits that to contended roots.

`IsolatedServerTest.pauseEndsNoShortLeaseWhoseRenewalItDelays` failed before, in both layouts.
