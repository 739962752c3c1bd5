# A Java client's own enqueues cost it its leases

- Date: 2027-01-10
- Summary: Renewals overtake the requests that wait for the connection.

A model found it as a tester. With 200 threads that enqueued messages of 1 MB over 10 MB/s, the same client lost a lease of 30 s in 4 of 4 runs.

**Cause.** Requests waited in one queue for the connection, and a renewal timed out behind the enqueues.

**Fix.** While that queue has a backlog, a renewal or extension is sent at once in a batch of its own, as a ping is.

**What remains.** The window of enqueues counts calls and not bytes, so on such a link some enqueues time out in the client and end as unknown.

**Test.** `SlowLinkTest.renewalOvertakesABacklogOfEnqueues` failed before.
