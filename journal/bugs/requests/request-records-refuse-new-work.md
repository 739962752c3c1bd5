# Request records alone refused nearly all new work

- Date: 2027-01-09

A model saw it in the capacity benchmark. After a burst of calls whose records filled the budget, a server without leases refused even 10 acquisitions a second for over a minute.

**Cause.** A full server charged each new call 4,096 bytes from a reserve, as for a new root, and admitted only owners below 16 KiB. That allows 13 calls a second for each GiB of heap, although such a call leaves only its records.

**Fix.** While the budget would not be full without records, new work is charged four records from a reserve of its own. Leases and deliveries may grow to an eighth of the budget that way. Above two budgets the old rule applies, because the memory is needed to load inherited roots.

**Test.** `KnownCapacityIssuesTest.serverWithOnlyRequestRecordsAcceptsAcquisitions`, which was an expected failure, and `StateMemoryTest.workBeyondRecordsIsBounded`. The benchmark was not run again.

**Cost and limit.** Such a server has less space for a failed server's roots. Records are still in memory, so the sustained call rate stays limited by the heap.
