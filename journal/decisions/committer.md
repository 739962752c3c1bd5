# The committer and the threading model

- Date: 2027-01-08
- Summary: Event loops own the roots, commands apply on arrival, and every reply waits for a CAS.

## Problem

A store write takes about 60 ms, and only a successful CAS proves that a cached version is the newest. One root can
therefore confirm about 16 batches a second, and everything else follows from how calls join those batches. The same
code also has to run deterministically on one thread, or the simulation would test something else.

## Threads

| Option | For | Against |
|---|---|---|
| A virtual thread for each root, blocking on the store | Reads top to bottom | No supported way to schedule them deterministically; a wake-up for each call |
| `CompletableFuture` chains on a shared pool | Familiar | Needs locks; swallows an exception that nobody observes, which hides bugs from the simulation |
| **One event loop for each core, plain callbacks** | No locks; store and client sockets run on the same loop; the simulation supplies its own `Loop` | Callbacks nest; one root is limited to one core |

These were chosen by reasoning, not measured against each other: the first two fail the determinism requirement.

## Apply on arrival, not when the batch is built

The first sketch queued commands and applied them when the previous CAS returned. Applying each one on arrival, to a
mutable tentative state, turned out to be both shorter (there is no second queue) and faster, because work that a command
starts (staging an item, reading a value, acquiring a task's key) begins half a write earlier on average.

The price is that the tentative state cannot be rolled back. A lost CAS discards the whole root and its state machine,
and the unanswered calls are applied again. That is rare, and it removed a class of bugs: everything volatile (waiters,
reservations, staged objects) belongs to one `Root` instance and dies with it.

One mistake found on re-reading: a call was marked "may be applied" when its write was sent. With apply on arrival, a
call that timed out between the apply and the write would have been reported as not applied and then committed. It is
now marked in `Root.confirmReply`.

## Every reply waits for a CAS

A FENCED reply could skip the write when a committed version shows a higher token. That needs the committed state
beside the tentative one, for a reply that is rare. It was left out.

## Request records

At peak a window holds about 13 million records.

| Option | Bytes each | Why not |
|---|---|---|
| A `HashMap` of objects | about 150 | 2 GB, and the collector copies every one |
| Sorted immutable blocks, searched in place | 22 | A lookup searches about 20 blocks; a merge must sort |
| **An append-only log for each 75 s, with an `int[]` hash index** | 22 + about 8 | Chosen: a merge is a copy of a suffix, and a miss reads one cell a generation |

The byte counts are calculated. A first attempt could skip the lookup, but a duplicated packet would then apply twice, so
every request is looked up.

A key root in the `objects` layout is cached for seconds at a time, and its logical clock stands still while it is not. Its
records would take about 185 cycles to age out. `ClockMemory`, a direct-mapped array of commit IDs and build times, lets the
clock continue across an eviction for 16 bytes a slot.

## Hot leases

A release and the next grant share a commit. But the release arrives a millisecond after the grant's reply, and on a root
with other traffic the next write has already started by then, so a hand-off would take two writes. After a commit that
granted a key to a waiter, the committer therefore waits up to a sixth of a write (at most 10 ms) for that key's release.

A waiter whose `wait_ms` ends is refused last in its batch, after the grants, so that it cannot miss its turn in the very commit that
refuses it; its `waiter_id` keeps the position for 30 s.
