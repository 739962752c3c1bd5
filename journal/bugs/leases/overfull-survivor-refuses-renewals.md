# An overfull survivor refuses renewals

- Date: 2027-01-09

A model saw it in the capacity benchmark. A server that [inherits more than its heap](../../decisions/inherited-roots.md) loads its roots in turns of 32 s, and answers `OVERLOADED` on the others. Their leases do not expire meanwhile. The bug is open.

**Failed attempt.** Renewals waited for their root instead of being refused, and a turn lasted 4 s, so that it fits in a call's 10 s. In the simulation, with a budget of 256 KiB:

| Leases | Result |
|---|---|
| 8,000, about twice what fits | No renewal failed |
| 24,000 | Renewals failed with `UNAVAILABLE` and `OUTCOME_UNKNOWN` instead |

It only moves the limit, so it was undone. It also reloads every root eight times as often, and a merge longer than a turn would never finish; neither effect was measured.
A fix has to renew a lease without loading its whole shard.

`KnownCapacityIssuesTest.overfullSurvivorAcceptsEveryRenewal` is expected to fail.
