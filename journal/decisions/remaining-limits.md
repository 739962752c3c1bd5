# Limits that a server or a library could prevent

- Date: 2027-01-08
- Summary: Documented limits that a server or a library could prevent, and the verdict on each.

## Waiter order across a failover

The queue of waiters is in the owner's memory. After a restart of all servers, `WaiterFailoverTest` served eight waiters in the order in which their retries arrived.

| Option | Verdict |
|---|---|
| Store the waiters in the key | A commit for each arrival, and a row that grows with the waiters |
| A field `waited_ms` | It changes with each attempt, and a server of 0.2.0 includes unknown fields in its fingerprint, so retries would conflict during an upgrade |
| **The time in a generated ID** | Chosen. The libraries reuse the first request ID as `waiter_id`. Earlier libraries keep their order within one call, by its request ID |

A client can claim an earlier time. Order is fairness among cooperating clients, not a promise.

## `expected_version=0` after a delete

"Create, delete, create" and "create, delete, a late copy of another create" reach the server as the same bytes. Refusing the third write would break the first, which is documented.
Comparing the time in the request ID with the deletion's would refuse some correct writes, because that time is only a lower bound. So the client must say what it had seen. The
libraries send `sequence`. The CLI keeps no count, and now sends `max_version`.

## Message delays

A step of an hour in the wall clocks ended a delay of 100 s at once, or prolonged it by the hour (`DelayClockTest`, 4 of 5 cases).

| Option | Verdict |
|---|---|
| The root's logical clock | It stops while no server runs, so a weekend of downtime would prolong every delay. Moved messages would need conversion |
| A new clock in heartbeats and in `clocks` | A stale read at a cold start could set it back, by any amount |
| **The cluster time of request IDs** | Chosen. Roots and heartbeats already carry it, and it never goes back |

It used to start at each server's wall time, so one restart with a wrong clock moved it for all. Now a server takes it from its peers, and from its wall clock only if it finds none.
After a start with a clock that was ahead, later downtime does not count until the true time has caught up. Seeds with delayed messages now get jumps of up to 12 days, not 60 s.

## Attempts that no consumer saw

A visibility below 1 s was exempt from the check for late replies: at 800 ms, all four stall cases lost messages. The check now applies always, and treats a visibility below 500 ms as 500 ms, since a shorter one
can end in any normal commit. A first try with 1 s still lost 2 and 3 of 300 messages.

After a lost reply or a reload, no server knows whether the consumer has the message. Counting nothing would let a message that crashes its worker run for ever. But a retry of the dequeue proves that the consumer lacks it,
and that retry was refused as too late if it came in the grace period after an outage. It now starts the visibility again.

## `next` with an unknown outcome

Not changed. If the server does not know whether `next` took messages, a success with an empty list makes the client stop retrying, and those messages lose an attempt; [that was a bug](unsent-deliveries.md).
A success with a flag that asks for a retry would bring the bug back for every released client and for plain HTTP, and a library would do the same as now: retry under the same ID.

## Why the other limits stay

| Limit | Reason |
|---|---|
| A chosen ID is deduplicated for 5 minutes | It carries no time, so the server would have to keep every ID for ever |
| A slow upload's refusal is unknown | The same. For generated IDs the horizon decides, so the limit no longer applies to them |
| A proxy duplicates a `first_attempt` | The flag is the caller's statement that no copy exists. Ignoring it would store a record for every refused poll |
| `OVERLOADED` and `UNAVAILABLE` settle no earlier attempt | The server has not reached the record |
| A token fences only Wayline's data | Other systems are out of its reach |
| A dead holder keeps its key a little longer | It looks like a live one whose renewal waits; see [the expiry rule](expiry-rule.md) |
| A handler can run twice | A worker that dies after its work looks like one that died before |
| No order by default; dead letters wait for a redrive | These are the queue's definition |
| An absent waiter is skipped | It looks like a dead one, for which the key would stay idle |
| Orphans need listings | Their writer died before it could record them. Recording each first would double the writes |
