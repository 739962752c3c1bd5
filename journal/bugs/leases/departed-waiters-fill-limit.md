# Waiters that had given up filled the limit of waiters

- Date: 2027-01-09

A model that tested release 0.3.0 ran 1,000 workers with waits of 100 ms on one key, each wait with a new `waiter_id`. After 11 s new waiters got `OVERLOADED` for the limit of 100,000, although
at most 1,000 calls were open. A waiter keeps its position for 30 s after its last call, and those positions counted toward the limit. Each grant also passed over all of them.

Overdue positions are now kept apart from the queue, at most 100,000 for a key, and the oldest is dropped first. The cost is that above 3,300 departures a second, a
late waiter's position lasts less than 30 s. `DepartedWaitersTest` shows it.
