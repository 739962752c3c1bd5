# Lease waiters were refused, and lost their order, while servers joined

- Date: 2027-01-09

A model ran `HotLeaseTest.openCallsKeepTheirOrderWhenTheOwnerChanges` with seeds 1 to 100. It failed with 31, and with 26 on release 0.3.0: a later waiter got the key first.

**Cause.** Servers that join together disagree about some roots' owners, in one trace for over 150 ms. A call that they forwarded to each other used its 3 hops in about 45 ms, and got
`UNAVAILABLE`, "has no reachable owner". A waiter without a generated ID has only its open call's arrival time as its position, so the retries queued in the order of their backoffs.

**Fix.** `Router` allows an `Acquire` that still waits 8 hops, and doubles the delay with each hop after the third, to 1.3 s in all. Other calls keep 3 hops.

**Test.** `WaiterRoutingTest` failed in both layouts without the fix. The unchanged `HotLeaseTest` case passes with seeds 1 to 600. No attempt failed.

**Cost.** While views disagree, a waiter can spend up to 640 ms between two hops, and is skipped meanwhile. Its chain of up to 8 forwards stays open until the call ends.
After a longer disagreement, or at a server of release 0.3.0, it is still refused, and [only a generated ID keeps its position](chosen-waiter-ids-lose-order.md).
