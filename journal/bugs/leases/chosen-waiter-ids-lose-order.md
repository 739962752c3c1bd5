# Waiters with chosen IDs change their order at a failover

- Date: 2027-01-09

**Open.** The documents admit it, and `KnownOrderIssuesTest` shows it. The queue of waiters is in the owner's memory, and a chosen `waiter_id` carries no time, so a new owner knows only the order of the retries.
Exclusion is not affected. The libraries use [generated IDs](../../decisions/remaining-limits.md), which keep their order.

A model looked for a way to store the order without further writes. None of these was built:

| Option | Verdict |
|---|---|
| Store the waiters in the key's row, with commits that happen anyway | Each renewal would rewrite all waiters, and those since the last commit would still be missing |
| Add a request record for the `waiter_id` to its first refusal | A waiter in its first call has none. Records cannot be removed, so a worker that reuses its name after a grant would keep its old position |
| Return the position for the client to send back | A client that can be changed can send a generated ID already |

No complete fix keeps the promise that waiters cost no store requests. Let two waiters arrive, and all servers be killed during their first calls. The bucket and the retries are then the same for either order of arrival.

A model checked that in the simulation. Two waiters arrived 5 s apart, and all servers were killed 5 s later. With each of 10 seeds in both layouts, every object had the same bytes for both orders.
A new owner has nothing else to decide by, so it must be wrong for one of them. Adding the waiters to a periodic write, such as that of `clocks`, would only shorten the time in which this happens.

The argument does not exclude a partial fix. An owner could copy its waiters to its peers, which would cover the loss of one server. That was not built: it is a new protocol, and a lost removal would let a reused ID overtake every other waiter.
