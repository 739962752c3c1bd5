# Punctual waiters lost their turn after another had given up

- Date: 2027-01-09

A model that tested release 0.3.0 saw a later waiter get a key before one that was between two calls for only 9 ms. An expired reservation disabled reservations for 2.5 s, to bound
the time for which departed waiters keep a key idle. The documented order has no such exception.

That backoff is removed. A shorter reservation during it would still have skipped waiters that return within the promised 250 ms. The cost is that each waiter that gives up at the
head of the queue can keep a free key idle for 250 ms. Where waiters with a `waiter_id` give up all the time, a key can thus fall to about four grants a second; a waiter without one reserves nothing.

`HotLeaseTest` asserted the backoff. That test now asserts the order.
