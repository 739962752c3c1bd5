# With two of three servers frozen, the Java client took up to 11 s to reach the third

- Date: 2027-01-09

A model found it as a tester; 0.3.0 has it too. In one run, 8 of 36 holders with a TTL of 10 s lost their leases.

Without a ready connection, [a third handshake waits 4 to 8 s](../../decisions/leaving-a-bad-server.md#handshakes-at-a-cold-start). While the client connected to the second frozen server,
its periodic maintenance reconnected to the first, so the working server got the third handshake.

**Fix.** Maintenance opens no connection while none is ready and an endpoint has not yet failed. The same case then lost no lease, and its slowest call took 3.2 s.

**Cost.** A client can return to its preferred server one maintenance interval later, about 4 s. A new client whose first two servers are frozen still waits for its third handshake.

**Test.** `FailoverTest.reconnectionToAFrozenServerDoesNotPrecedeAnUntriedEndpoint`.
