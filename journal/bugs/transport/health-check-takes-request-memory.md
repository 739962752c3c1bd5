# Health checks without credentials made a server refuse renewals

- Date: 2027-01-09

A model, as tester, opened 83 gRPC health checks that each announced a large compressed message. Then 20 of 20 authenticated renewals got `OVERLOADED`.

**Cause.** `MessageDeframer` reserved urgent request memory for the announced length before the health check's limit of 1,024 bytes applied, and would inflate 32 MiB. Each `Watch` stream, and each
stream that was about to fail authentication, also took from that pool.

**Fix.** The deframer has the stream's limit, for the compressed and the inflated length. Health checks have a pool of their own, 1/64 of the heap, and other streams reserve nothing before they are
authenticated. A caller without credentials can still fill that pool, and so fail other gRPC health checks; `/readyz` needs none of it.

**Test.** `MemoryTest.healthChecksTakeNoMemoryFromOtherCalls`, which failed before the fix.
