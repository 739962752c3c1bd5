# A waiter on a stale owner learns of a release late

- Date: 2027-01-09

A model suspected by reading that such a waiter or watch could miss a release or a write, and the simulation showed a delay, but no wrong answer.

Two servers that reach the store but not each other both own a key. A call waits on one, and the holder writes and releases through the other. The first server noticed at its next commit, at the latest when the wait
or the cached lease ended. A queue's long polls behaved the same way, and a blocked task stayed blocked for up to 60 s.

**Fix.** [Conflict reports](blocked-renewal-loses-lease.md) tell a peer that is cut off from one that is dead. While there is one, `VersionPoller` reads each root that a client waits for once a second, and reloads it if its rows have changed.

| Failed attempt | What happened |
|---|---|
| Reload at every higher sequence | A load leads to a commit, so idle owners reloaded each other's versions without end |
| Omit the commit that checks a waiting call's version | Partitions also commit after a load, since they deliver only from a confirmed version |

**Cost.** During a partition, one read a second for each awaited root, at most four at a time on each loop. With more roots than that allows, a round takes longer. A crash causes no polls. A peer of 0.3.0 causes none either, so its writes are still noticed late.

**Test.** `StaleOwnerWaitTest`, whose waiter, watch, poll and blocked task were late before.
