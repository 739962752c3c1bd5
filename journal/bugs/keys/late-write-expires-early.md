# A write on an overdue lease expired within seconds

- Date: 2027-01-09

A model, testing [the fix for late expiries](../leases/expiry-late-after-restart.md) on real servers, made the store refuse one root's writes past a lease's deadline. The holder's retried write was accepted, and its key
was removed 2 to 5 s later, under a retention of 30 s.

**Cause.** That fix started the idle time at the lease's deadline however the lease ended, although a stall lets a holder write long after it.

**Fix.** A call that ends a lease starts the idle time at once. A write after the deadline marks the key, so that the lease's expiry does the same. No cost.

**Test.** The two tests of overdue leases in `KeyExpiryTest`.
