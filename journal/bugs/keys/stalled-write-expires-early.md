# A write whose commit stalled expired as soon as it was acknowledged

- Date: 2027-01-09

A model, testing [the fix for late writes](late-write-expires-early.md) on real servers, made the store lose one root's writes for 35 s under a retention of 30 s. The holder's releasing write succeeded at its fourth attempt, and the next read found no key.

**Cause.** The start of the idle time was chosen when the write was applied in memory, and the retention clock ran on during the stalled commit. A write whose lease passed its deadline during the stall had the same fault.

**Fix.** After the commit of a holder's call or of its replay, `IdleTimeGuard` checks how much idle time has passed. Above 1% of the retention, or 6 s, a second commit starts it again before the reply. The key cannot expire in between.

**Cost.** One more commit after such a slow one, and after a late replay, which also prolongs the retention.

**Limit.** If the owner dies and its write lands late, the idle time counts from the request until a retry arrives. A retry that arrives after the removal gets the recorded success, as any retry after a retention does.

**Test.** `KeyExpiryTest.retentionStartsAfterAStalledCommit`.
