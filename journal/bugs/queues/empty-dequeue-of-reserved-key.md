# A dequeue was empty while its task's key was reserved for another queue

- Date: 2027-01-09

Two models found this as testers, without any fault. Two queues had a blocked task of one key. After the release, a short dequeue of the second queue was empty, although `GetLease` showed the key as free.

**Cause.** The key wakes one partition, and is reserved for it for 500 ms, even if that has no consumer. The other partitions counted their tasks as blocked until then.

**Failed attempt.** Without lease waiters, the key woke all partitions and reserved nothing. That fixed the answer, but the fastest partitions won every race: in `packed`, one of four queues got none of 12 turns.

**Fix.** A reservation ends the other partitions' watches with `is_reserved`, and so does the refusal of a task. Such a partition gives no empty reply until its next query, which waits for the
reservation's end, is answered. Each watch says how long its partition has waited, so a new watch keeps the position. A server of 0.3.0 takes no part in this.

**Cost.** Two more messages between servers for each waiting partition at each reservation, and no write. A short dequeue can take 500 ms longer.

**Tests.** The two `KeyWatchTest.shortDequeueGets...` cases. `queuesWithTasksOfOneKeyTakeTurns` fails with the attempt.
