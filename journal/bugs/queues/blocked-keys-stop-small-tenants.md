# A few blocked keys stopped all new work on a full server

- Date: 2027-01-10
- Summary: Blocked keys limit only their own queue, and the first 512 KiB of them on a server limit nobody.

A model found it in 23 of 5,000 fresh seeds from 9100000, mostly as "No progress: dequeue" with `OVERLOADED`. In seed 9100544 an acquire was refused for two minutes. No release has it: the change that charged blocked keys to their queues caused it.

**Cause.** A server that its roots have filled still admits a tenant with less than 16 KiB at a low rate, while all tenants together have less than the budget. That relies on charges that end: leases, deliveries and follow-ups. A blocked key is charged 4 KB, and stays until its key is free and a consumer reaches its partition. Five such keys stopped their own queue in every partition. Once the keys' charges exceeded the budget, they stopped every queue and every acquire.

A print at each refusal showed the same state in the six seeds that were examined: 20 to 24 KB of charges, all from `BlockedTasks`.

**Fix.** `TenantUsage` counts these charges separately. They are not part of the total, so one queue's keys cannot lock out another tenant. They count for their own queue only once the server has more than 512 KiB of them, which keeps the bound on their growth.

**Cost.** A second table of counters, of at most 1 MiB. A full server can take about 128 more blocked keys. Beyond those, each further queue can add its 16 KiB and one dequeue's keys, at the reserve's rate.

**What remains.** On a full server with more than 512 KiB of these charges, a queue with five blocked keys is still refused, except in partitions that have an unblocked key.

**Wrong test.** Its first version gave `objects` 20 KB, which the six leases alone exceed, so it also failed with the fix. It now has 40 KB.

**Test.** Five of the six cases of `BlockedKeyAdmissionTest` fail without the fix.
