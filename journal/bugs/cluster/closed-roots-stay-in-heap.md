# Closed roots stayed in the heap, uncounted

- Date: 2027-01-10

**Found by** a model, while it checked the fix for [blocked keys](../queues/repeated-keys-make-root-unloadable.md). With tasks of held keys in 40 queues, servers in `objects` kept to their budget of 64 MiB, and still exited with `OutOfMemoryError`.
The machine was overloaded, so roots changed their owners. A class histogram of a server that counted 165 KB showed 70,000 subqueues of keys.

**Cause.** Closing a root ends its accounting, but much still referred to it. A cancelled poll kept its handle and its scope, the scope kept its close listeners, and a closed `RootCache` kept its discarded root.
So one forwarded poll could retain a whole partition. Timers and open requests do the same for some seconds. I found these paths by reading, and did not trace which one held that heap.

**Fix.** Those three references are dropped. A closed root also frees its blocked keys, its pinned rows and its resident rows without deadlines in the loop's next task, whoever still refers to it. A reload needs only the deadlines.

**Test.** `HeapEstimateTest`, with `BLOCKED_KEYS_AFTER_TAKEOVERS`. The servers retained 38 MB before and 21 MB after, and counted 25 MB.

**Cost.** One pass over the resident rows when a shard or a partition closes.

**What remains.** A discarded root keeps its rows with deadlines, its deliveries and its request records until its reload ends.
