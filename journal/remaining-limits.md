# Limits that a server or a library could prevent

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

## Not changed

Message delays follow a wall clock. No other clock runs while all servers are stopped, though running servers could ignore a jump.
