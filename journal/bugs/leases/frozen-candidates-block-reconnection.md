# Handshakes with a frozen server blocked the reconnection

- Date: 2027-01-10

`JobSurvivalTest` failed once: four jobs of the CLI were fenced while one of three servers behind nginx was paused. The servers' logs show an ordinary failover, and no exclusion.

**Cause**, from reading; the client's connections were not logged. The Java library now opens candidates after half a second of silence, before it closes the connection. If all of them reach the frozen server,
their pending handshakes forbid a reconnection for 2 to 4 s each, and no candidate was opened without a connection. Three of them stall a client for 6 to 12 s; the jobs had 10 s.

**Fix.** The search continues while candidates are pending.

**Test.** `SingleAddressTest.searchContinuesAfterTheSilentConnectionHasClosed` fails without the fix. `JobSurvivalTest` passed in one more run without it, so it cannot confirm the cause.
