# Refunded attempts lengthened the backoff

- Date: 2027-01-10
- Summary: A delivery now has `uncounted_attempts`, which every client subtracts from `attempt` for its backoff.

A model found it as a tester: after ten refunds, a task's first failure waited three minutes. Each client doubled its delay with `attempt`, which refunds raise too, and no client could know the refunds.

The server already stored that count for `max_attempts`, so a delivery now carries it. A redrive sets it to all earlier attempts, so the backoff also starts again then. A count of failures would read more directly,
but a server of 0.4.0 omits the field, and every delay would then stay at 1 s; an omitted count of uncounted attempts gives the old delays.

Tests: `AttemptHistoryTest.uncountedAttemptsAreThoseRefundedOrBeforeARedrive`, `test_backoff_omits_uncounted_attempts`.
