# What a server may accept from another

- Date: 2027-01-08
- Summary: Servers cooperate only after they have proved that they share a bucket, and a forward expires in any buffer.

## A copy of the bucket

Every peer call carried the bucket's random ID, which a copy has too, along with the member list. A server started on a copy joined
production and answered for a share of its keys: 27 of 100 held leases were granted again with the same token.

| Option | Why not |
|---|---|
| Compare store URLs | Servers reach one store through different proxies, and two stores through one name |
| Tell operators to delete `members` from a copy | Seeds lead to production as well, and a warning is no fix |
| The process ID in `members` | Built first, because one read admits every server. But each registration is a CAS that needs a fresh read. With reads 30 s stale, three servers took 94 s to admit each other, and an existing test failed |
| **An object for each process** | Chosen. It takes one read lag however many servers start, for one read for each pair |

One direction is not enough. The copy contains the IDs of production's running processes, so the copy's server admits them. A server
therefore answers a heartbeat only from an admitted process, and accepts an answer only from one. Forwards name the process that answered.

The price is that cooperation now needs one sufficiently fresh read. Without it, a starting server waits 10 s and then competes for
the roots, which is slow but safe.

## A forward in a buffer

A forward carried the time that it had already used, and the receiver counted on from when it read it. After a pause of 400 s, a
purge was applied over 100 later enqueues. A pause of a second is enough when the sender's timeout is shorter than the failover.

Wall clocks are arbitrary, and closing connections after a stall misses a proxy that holds the bytes. So the sender translates the
deadline to the receiver's monotonic clock, from the newest heartbeat's reading, less 1% for drift. A delayed reading only makes the deadline earlier.

The arrival time cannot be replaced by the same translation. A deadline must be a lower bound, but the arrival from which
`valid_for_ms` counts must be an upper bound. A forward carries both.

## Clock readings

A true lower bound of real time would lose 1% of it: 9 s of a 15-minute visibility timeout. Leases need less. A root's clock already
runs at its owner's rate, so any sum of disjoint intervals that servers measured is safe. Drift then costs only on the part that is
subtracted, between the newest reading and the version's stamp, which is one heartbeat.

Readings of dead processes pass on at each handshake, and through the `clocks` object. Putting them into `members` would have made
registration compete with a write every 2 s, and made most stale reads of that list useless. One server writes `clocks`, until a minute
after the last grant or renewal. If every server crashes after a longer idle time, the remainder of that time is not counted.

## The feature level

It was to live in `format`. A stale read of that object would let an older release start after the level had risen, and nothing would
order the rise against a concurrent start. In `members`, one CAS decides both. That alone was not enough; see [feature-level.md](feature-level.md).
