# A server without peer links expired the leases of healthy holders

A model, testing five real servers, cut one off from its peers, but not from the store or its producers. Up to 14 of 16 Java workers that renewed on time got `FENCED` for their 5 s deliveries, in both layouts and in 0.3.0. It saw no second holder and no lost write.

**Cause.** Both sides own the root. The side that writes it continuously wins every CAS, and so sees no stall. The other side backs off for up to 2 s and fails its renewals, and the winner expires those leases.

**Test.** `IsolatedServerTest`, as an expected failure.
