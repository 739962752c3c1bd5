# A hedge's rejection dropped the witness's tag

- Date: 2027-01-09

A model found it while it worked on [the stall after a lost tag](stale-witness-stalls-server.md). With opaque tags, 5 s of read lag and 2% slow requests, 235 of 1,200 simulated renewals took over 2 s, without any error.

**Cause.** A slow write of the witness was applied, and its hedge got 412, which ended the request. The first reply, the only source of the new tag, was dropped, so commits waited for a fresh read.

**Fix.** The witness takes the tag from a late reply. That passes no check: the next one must still extend the chain by CAS. It costs no request.
Now 23 renewals are slow. With 1% errors as well, 140 are, against 456 before.

**Test.** `StaleWitnessTest.rejectedHedgeOfTheWitnessDelaysFewRenewals` failed before.
