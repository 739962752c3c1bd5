# Rarely used HTTP connections prolonged a graceful stop

- Date: 2027-01-10

Under HTTP load, one graceful stop took 57 s and logged "Calls are still open after draining for 52 s". Nothing more was recorded, so this cause is one that produces the symptom, not a proven one.

**Cause.** A drain ends when no loop has had a call for 500 ms. HTTP/1.1 announces it only in a response, so every idle connection could still bring one call. Thousands of pooled sockets supply two calls a second for a long time.

**Fix.** A draining server closes HTTP connections that have been idle for 10 s.

**Not built.** Closing them at once, as many servers do. A request that is just arriving then has an unknown outcome, and a stop must fail no call of a plain HTTP client. That race remains, but only for a socket that has been silent for 10 s.

**Test.** `DrainTest.callsOnRarelyUsedConnectionsDoNotProlongAShutdown` uses one of 600 idle connections every 100 ms. Before the fix, the stop outlasted the test's 300 calls.
