# Concurrent status calls could exhaust the heap

- Date: 2027-01-09

A model, as tester, sent 20,000 `GetClusterStatus` calls at once to a server with 1,000 queues and a heap of 768 MiB. It ended with `OutOfMemoryError`.

**Cause.** Each call built its own copy of every queue's counts, and no limit applied to it. `/metrics` and the peers' queries took the same path.

**Fix.** Concurrent calls on a loop share one snapshot of the server (`SharedQuery`), which is taken after they arrived. A call that also queries the peers holds a copy of each one's status, so
a loop has at most 16 of those, and others get `OVERLOADED`. A limit alone was rejected: a flood would have emptied `/metrics`, and made the server look unreachable to its peers.

**Test.** `StatusFloodTest`; both cases failed before the fix.
