# Every planted bug, run for release 0.5.0

- Date: 2027-01-10
- Summary: All 184 planted bugs are caught. Three escaped 400 random seeds and one its directed test, so each of those got a new or a wider test.

`SEEDS=400 testing/simulation/plant-bugs` ran the bugs without a directed test: 95 at 7af3903f, and the other 37 at 49c2e6e4, the last commit that changed what random seeds run.
These 132 were caught, half of them by seed 8 and the last by seed 397, and each of those seeds passed without its bug. CI runs the 52 directed ones.

| Escaped | Why | Now caught by |
|---|---|---|
| `expiry-drops-new-name` | A name's addition must overtake the reply to its key's removal | `KeyRemovalRaceTest`. Slow writes alone did not show it; it needs delayed messages too |
| `expiry-of-held-key` | A second guard, in the idle time that a held key reports, hides it | `KeyExpiryTest`, with both guards removed. So this no longer shows that the first alone is tested |
| `rollback-marker-ignored` | It needs a rollback and a repeat of one particular write | A new case of `RollbackDetectionTest` |
| `side-takes-over-in-outage` | Its directed test depends on a race after the outage, which an unrelated change shifted | `ServingSideTest`, with ten lengths of the outage, of which three catch it |

A random seed costs about 2 CPU seconds, so 20,000 take over 20 minutes of 32 otherwise idle cores. Only seeds 8000001 to 8010000 were run, at 49c2e6e4, and [three failed](../../docs/known-issues.md).
