# A dequeue is empty while its task's key is reserved for another queue

**Open.** Two models found this as testers, without any fault. Two queues had a blocked task of one key. After the release, a short dequeue of the second queue was empty, although `GetLease` showed the key as free.

**Cause.** The key wakes one partition, and is reserved for it for 500 ms, even if that has no consumer. The other partitions count their tasks as blocked until then.

**Failed attempt.** Without lease waiters, the key woke all partitions and reserved nothing. That fixed the answer, but the fastest partitions won every race: in `packed`, one of four queues got none of 12 turns.

**Not tried.** A partition without a waiting consumer could give up its turn, but a consumer with short polls could then starve. The key could tell the other partitions to delay their empty replies, but that ends their watches, which hold their positions.

**Tests.** `KeyWatchTest.shortDequeueGetsATaskWhoseKeyIsReservedForAnIdleQueue` is expected to fail. `queuesWithTasksOfOneKeyTakeTurns` fails with the attempt.
