# A lost tag of the witness stalls a server's commits

- Date: 2027-01-09

A model found it as a tester, after calls began to [wait for a witness check](rollback-without-outage-served.md). It is open. With opaque tags, 5 s of read lag and 1% errors, 163 of 485 renewals took over 2 s, against 12 of 632 in release 0.3.0.

With stale reads every check is a write. One with an unknown outcome loses the witness's tag, and the server's commits wait for a fresh read. Waiving the checks on such a store would bring the repeated tokens back.

**A failed attempt** gave each endpoint standby witnesses, written once a second, to which the checks failed over. Slow renewals fell from 146 of 500 to 1, and [a throttled prefix](throttled-witness-prefix.md) stopped only its own roots.
But a tester then got two holders with one token: after a failover to a replica that was 0.4 s behind, the first witness showed a conflict, and the standby, which had lost nothing, passed the checks until reads caught up.
An idle server also kept writing both. That is worse than a stall, so it was not kept. A next attempt must let no standby pass after a conflict that no own write with an unknown outcome explains.

That attempt also found a second cause: a hedge's 412 drops the first attempt's reply, which has the tag. [That one is fixed](hedge-drops-witness-tag.md).

`StaleWitnessTest.lostTagOfTheWitnessDelaysFewRenewals` is marked as expected to fail.
