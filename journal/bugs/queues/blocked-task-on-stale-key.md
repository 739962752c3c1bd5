# A task stayed blocked after a lost link, although its key was free

- Date: 2027-01-09

A model found this as a tester. Two servers lost their link for 3 s, in which the holder released through the other one. Afterwards 3 of 32 queues were empty for all 150 s that they were polled.

**Cause.** The key's owner had a stale root, and told the partition's watch that the key was held without a commit. The partition watched again, until the cached lease ended.

**Fix.** That answer needs a commit, like the refusal of a lease waiter. A watch that a server repeats also commits when it arrives.
The first check of a task's lease needs none, since `ClaimVerifier` reveals a stale one. A first fix committed there too: two owners then reloaded each other's roots, and an unclaimed lease lasted 47 s.

**Cost.** A commit of the key's root when a partition first sets the key aside, and one a minute while it stays held.

**Still open.** While the link stays down, the watch is [a waiter on a stale owner](../leases/waiter-on-stale-owner.md). It learns of the release within 60 s, and dequeues are empty until then.

**Tests.** The two tests of tasks in `StaleOwnerWaitTest` fail without the fix.
