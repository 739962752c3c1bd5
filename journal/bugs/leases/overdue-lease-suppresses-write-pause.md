# An overdue lease suppressed the write pause

- Date: 2027-01-09

A model found it as a tester of [the pause's grace period](write-pause-expires-short-leases.md), before any release had it. During a partition of three real servers, 16 of 16 holders that extended on time
were fenced once one consumer of their queue was dead.

**Cause.** Only a root's earliest deadline decided whether a pause was due. The dead holder's deadline had had its pause, and stayed the earliest throughout the 3 s of grace. The deadlines behind it got no pause, and expired with it.

**Fix.** An overdue deadline counts as the present time, so the pause repeats while anything is overdue. The same case then fenced 0 of 16.

**Cost.** A root with an overdue lease pauses for 1 s in every 2.5 s.

**Test.** `IsolatedServerTest.overdueDeliverySuppressesNoPause` failed before, in both layouts. With writes that are 200 ms slower than the winner's, instead of 100 ms, it still failed in one layout after this fix.
[Reports of blocked renewals](blocked-renewal-loses-lease.md) have since replaced it.
