# A store outage during a partition fenced holders

- Date: 2027-01-09

A model found it as a tester. One server was cut off from its peers, and then the store failed for 1.5 s or more. Of 12 holders with a TTL of 5 s who renewed through that server, 6 to 11 were fenced.

**Cause.** A server without peers and store assumes that it alone is isolated, and owns nothing for 5 s after the store's return. It refused the renewals before they reached a root, so its reports showed no blocked call. Its peers gave only the grace period of 3 s.

**Fix.** Its report says for how long it has refused all calls, until 3 s after it owns roots again. Peers let no later deadline expire meanwhile, for at most 20 s.

The first version used only stored reports. The next tester, a model, cut the links in one direction, so that the peers read none: 8 of 12 holders were fenced. The heartbeats of a server without a route now count too.

**Cost.** After an outage during a partition, a dead holder's key is free up to 5 s later. Release 0.3.0 reads no reports.

**Not chosen.** A wait below the grace period would bring back [the stall of a returning server](../../decisions/server-return.md). That was not run.

**Test.** `IsolatedServerTest.holderThatRenewsThroughTheIsolatedServerKeepsItsLeaseAfterAnOutage` failed before, in all six cases, and so did `PeerDiscoveryTest.holderKeepsItsLeaseAfterAnOutageWhileItsServerCannotCallItsPeers`.

**Check.** A tester, a model, saw no holder fenced on real servers, in either layout. While a server that has lost its network regains only the store, the others' expiries were 7.1 to 7.6 s late, against 0.4 s before.
