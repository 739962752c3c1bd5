# Closed roots stayed in the heap, uncounted

- Date: 2027-01-10

**Found by** a model, while it checked the fix for [blocked keys](../queues/repeated-keys-make-root-unloadable.md). With tasks of held keys in 40 queues, servers in `objects` kept to their budget of 64 MiB, and still exited with `OutOfMemoryError`.
The machine was overloaded, so roots changed their owners. A class histogram of a server that counted 165 KB showed 70,000 subqueues of keys.

**Cause.** Closing a root ends its accounting, but much still referred to it. A cancelled poll kept its handle and its scope, the scope kept its close listeners, and a closed `RootCache` kept its discarded root.
So one forwarded poll could retain a whole partition. Timers and open requests do the same for some seconds. I found these paths by reading, and did not trace which one held that heap.

A second model found the same on a survivor of two failed servers. When the store repeated conditional writes, it reloaded its roots beside their uncounted old copies, and exited within seconds.

**Fix.** Those three references are dropped, and a closed scope cancels its timers. A closed root also frees its blocked keys, its pinned rows and its resident rows without deadlines in the loop's next task, whoever still refers to it.

A discarded root stays counted until its reload ends. If both copies do not fit, the load limit drops the old one, and the root waits for its turn. Copying out only what a reload inherits would save that wait, but the unsent deliveries are known only at the reload.

**Test.** `HeapEstimateTest`. After three takeovers the heap had 8,000 keys with open subqueues before, and now has the 4,000 of the owner. During a stalled reload the servers retained 17 MB and counted 1 MB; they now count 14 MB.

**Failed attempts.** The first version of the test subtracted a heap in which the simulation's record of open watches still retained the old servers, so it reported a third of the true size. The probe now asserts that none of their rows is left.
The corrected test showed about 1 KB for each blocked key's poll, which is now counted. Bytes cannot be compared just after a takeover, because the simulation keeps every call until its deadline.

**Cost.** One pass over the resident rows when a shard or a partition closes, and a link in a list for each timer of a root. A root counts twice while it is reloaded. Near the load limit, a lost CAS gives its calls `OVERLOADED`, and its leases lose the time for which this server had observed them.
