# An open `awaitState` kept a Java client on a silent server

- Date: 2027-01-09

A model found it as a tester, before any release had it. With another thread in `awaitState`, a third failover within seconds took 10.7 s instead of 1.9 s, and one run lost a 10 s lease.

An earlier fix lets a transfer keep its connection after two ping timeouts, because its link may be slow. A wait for a newer state is a transfer too, but moves no data.

I first left such calls out altogether, and a second tester found that they then failed on a slow link. They now count as transfers once their wait has ended.

`SlowLinkTest.waitForStateKeepsASilentConnectionOnlyOnceItHasEnded` has a case for each, and each failed before.
