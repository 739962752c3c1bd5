# Checkpoints of one chunk starved every larger one

- Date: 2027-01-10

A model found it as a tester of the fix for [concurrent transfers](concurrent-transfers-never-finish.md). No release has it.
While 12 holders wrote 3 MB in a loop over a link of 20 MB/s, all 23 attempts of a checkpoint of 6 MB got `OVERLOADED`.

**Cause.** Calls wait up to 3 s for the `TransferWindow`, and streams up to 0.8 s. In one queue, the calls kept the wait above a stream's limit. Reads had the same two limits.

**Fix.** `TransferQueue` has one queue for streams and one for other transfers, which get equal shares of the bytes while both wait. The large checkpoint now succeeds in 15 of 15 attempts in `objects`, and 12 of 12 in `packed`.
Rejected by reasoning: one limit for both, which either refuses more calls or lets a stream's chunks exceed the clients' timeout.

**Cost.** Calls give up to half of a full link to streams: about 200 writes of 3 MB succeeded in place of 228, and 2 or 3 attempts were refused.

**Tests.** `SlowLinkTest.streamsFinishWhileCallsFillTheLink`. `callsFinishWhileStreamsFillTheLink` guards the opposite case.
