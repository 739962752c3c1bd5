# Versions that were kept during an outage of the catalog were never freed

- Date: 2027-01-09

A model found it as a tester of [the fix of a stale `history_count`](stale-history-count.md), before any release had it. After the catalog had been unavailable for over 10 s, a key without
a policy kept 40 replaced values, and a later policy listed them.

**Cause.** The trim that follows such a write gave up after 10 s.

**Fix.** It keeps waiting, and keeps its root loaded. The first attempt lacked that, and failed in `objects`, where an idle key is evicted. A key has one pending trim, so a key that is written often does not use up the limit of 10,000.

**Still open.** A pending trim is only in memory. If the root is lost during the outage, the versions stay until the key's next write or its expiry.

**Failed attempt.** Each server started one expiry pass over all names of each index root or shard that it owned, also for keys without a retention, and each visit trimmed the key's history.
`versionThatWasKeptBeforeARestartIsDeleted` then passed in both layouts, as did the rest of `StateVersionsTest`, `KeyExpiryTest` and `KeyListingTest`.
It was undone, because every start then loads every key, whether or not the catalog was unavailable. With 300 idle keys in `objects`, the simulated store got 1,352 reads in the 2 minutes after a restart, against 1,022.
A stored mark in the index would limit the pass to the affected keys. That needs a new field and a second write, and was not built.

**Tests.** `StateVersionsTest.versionThatWasKeptDuringALongOutageOfTheCatalogIsDeleted` failed before the fix; `versionThatWasKeptBeforeARestartIsDeleted` is expected to fail.
