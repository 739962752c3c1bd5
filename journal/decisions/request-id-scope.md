# A request ID is scoped to its operation and partition

- Date: 2027-01-10
- Summary: Records name their operation, no ID is reserved in a second root, and only the catalog can refuse an operation on a whole queue as a conflict.
- Supersedes: reused-id-other-partition.md, refused-purge-deletes.md

**Problem.** 0.4.0 promised a conflict for any reuse of an ID on a queue. That cost chosen IDs a write in a second partition, and each operation on a whole queue a round over all partitions. It still missed receipts and generated IDs, and
[four attempts](../bugs/requests/reused-id-other-partition.md) to cover them had failed. The promise is now what one root can keep, and `RequestIdCheck` is deleted.

| Option for the scope of operations | Result |
|---|---|
| Hash the operation into the record's key | Not built. A retry across the upgrade would miss its record, unless every lookup tried two keys for ever |
| Leave conflicts between operations wherever their records meet | Not built. The result would depend on the layout |
| Keep the key, and store the operation in the record | Chosen. It adds 2 bytes to a record of about 22. An ID can have several records, and a lookup prefers the one with the request's fingerprint |

0.4.0 reads only an ID's first record, so operations are recorded from feature level 4. A record or request without one conflicts with every other, as before.

**Whole queues.** Without the first round, a purge could conflict in one partition after it had emptied another. Each such request is recorded in the catalog first, so a conflict there precedes every effect, and its steps
in the partitions ignore conflicts. That holds below level 4 too, except in a partition on 0.4.0, where the call ends as unknown.

**Cost.** A purge that finds a partition unavailable now ends as unknown, where the first round refused it as not applied. A caller that changes `partition` between two attempts of an enqueue stores it twice, also with a chosen ID.

Tests: `RequestIdTest`, `QueueAdministrationTest`. Planted bug: `purge-step-conflicts`. The audit reuses IDs in the same and in other scopes.
