# An empty dequeue says whether messages are withheld

- Date: 2027-01-10
- Summary: The reply has `has_withheld_messages`, and the partition no longer probes keys to prove that none of them has just become free.
- Supersedes: empty-dequeue-after-completion.md, empty-dequeue-after-release.md

**Problem.** 0.4.0 promised that a short dequeue is never empty while a task's key has just been freed. A key answers a completion or a release before the partition learns of it, so `CompletionProber` asked the keys of the
tasks in flight. Three expected failures showed what that missed: a release, a partition with over 128 deliveries, and a key with two owners. While a link was down, the watch of a key could be 60 s old.

| Option | Result |
|---|---|
| Probe every blocked key too | Not built. An empty reply would cost a store write for each blocked key in `objects`, and fail while any key is unavailable |
| Answer a completion or a release only after the partition has committed it | Not built. It adds a write to every job cycle, and a release does not know which partitions wait |
| Say in the reply that messages wait behind a key or the limit | Chosen. The partition knows that by itself, and its commit proves it |

**Rules.** The flag is set if any partition has a blocked task, a task behind its key's first one, an unsequenced task, or a ready message above `max_in_flight`. It is part of the request's record, so a retry gets it too; 0.4.0 ignores that field.
A check of keys that is under way still delays the reply, but only until the call is 3 s old, and 1 s in a search. The reply is then flagged, where it was `UNAVAILABLE`.

**Clients.** A wait below 1 s that ends flagged is followed by one wait of 1 s. The first version extended the wait to 1 s from its start, but a slow commit can use up that second after the partition has decided.
A longer wait is not extended, because a key can stay held for hours and `work --wait` must end. So `dequeue` without a wait takes 1 s longer while a queue has blocked tasks.

**Priorities** are narrowed in the same way: they hold among the tasks whose keys are known to be free. That needed no change of code. Two expected failures of `BlockedPriorityTest` now check the order from the end of the key's check.
A full server still delivers the tasks of freed keys first, [for the reason found earlier](../bugs/queues/freed-task-overtakes-priority.md).

**Checks.** The simulation's checker covered only plain messages of queues without a limit. It now covers every new message unless the reply is flagged, and refuses a flag in a queue that has had nothing to withhold. The audit has the first rule too.
Tests: `WithheldMessagesTest`, `DequeueAfterCompletionTest`, `DequeueAfterReleaseTest`, `StaleProbeTest`. Planted bug: `withheld-not-reported`.
