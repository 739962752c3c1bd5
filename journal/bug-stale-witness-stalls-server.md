# A lost tag of the witness stalls a server's commits

A model found it as a tester, after calls began to [wait for a witness check](bug-rollback-without-outage-served.md). It is open. With opaque tags, 5 s of read lag and 1% errors, 163 of 485 renewals took over 2 s, against 12 of 632 in release 0.3.0.

With stale reads every check is a write. One with an unknown outcome loses the witness's tag, and the server's commits wait for a fresh read. Waiving the checks on such a store would bring the repeated tokens back.

`StaleWitnessTest.lostTagOfTheWitnessDelaysFewRenewals` is marked as expected to fail.
