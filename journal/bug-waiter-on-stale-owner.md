# A waiter on a stale owner learns of a release late

This bug is open. A model suspected by reading that such a waiter or watch could miss a release or a write, and the simulation shows a delay, but no wrong answer.

Two servers that reach the store but not each other both own a key. A call waits on one, and the holder writes and releases through the other. The first server notices at its next commit, at the latest when the wait
or the cached lease ends. That commit loses its CAS, so the call gets the key or the new state, never a false `LEASE_HELD` or `NOT_MODIFIED`. A queue's long polls behave the same way.

Only the store connects the two servers, so a fix has to poll it for every awaited root. A server cannot tell a peer that is cut off from one that is dead. It would therefore poll after every crash too,
at a rate that grows with the number of awaited keys, while it takes over the lost roots, and waiters are promised to cost no store requests. I did not implement that.

`StaleOwnerWaitTest` checks the answers, and expects the failure of a prompt grant.
