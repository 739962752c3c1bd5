# A watcher kept a state that a restore had lost

- Date: 2027-01-09

A model suspected it by reading, and another reproduced it in the simulation. A client had version 2 of a key, and the restored bucket had version 1. Its reads with `after_version=2`
got `NOT_MODIFIED`, so it used the lost state until the next write. The rule only asked whether the key's version was higher.

| Answer | Verdict |
|---|---|
| The restored state, with its lower version | The Java client of 0.3.0 rejects it as the answer of an old server |
| The restored state under a new version | A read would change the key, and fail its holder's `expected_version` |
| `NOT_FOUND` | It reports a deletion, although the key has a state |
| **`VERSION_MISMATCH`** | Chosen. Every client knows the code, and does not retry it |

It applies to a version above the key's and below the generation's floor, so never on a bucket that was not restored or recovered. A key without a state answers `NOT_FOUND`.
A watcher that does not expect the error now fails once. `RestoredClientsTest.readAfterALostVersionIsNotReportedAsUnmodified` shows it.

The same class checks the suspicion that a retried `Acquire`, `Renew`, `Dequeue` or `Extend` reports a fenced grant as valid after a restore. Those tests passed before any change, in both layouts.
