# Only 0.4.0 rolls; older buckets migrate at one stop

- Date: 2027-01-10
- Summary: A starting server closes a bucket from before 0.4.0 with one CAS on a member list that no running server has changed, and one package holds all that reads older data.
- Supersedes: resumed-old-servers.md

## The problem

A design review of 2999cb35, written by a model, counted 41 `isActive` branches on releases before 0.4.0 in 38 files. Some were on the job cycle's path
(`Claimer`, `NextDequeue`, `Outbox`), and `ordered_by_key` had two implementations. Each existed so that a server of 0.2.0 or 0.3.0 could run beside a new one,
and each later redesign would have had to keep both sides. Users' data had to stay: every bucket and backup of 0.1.0 to 0.4.0 must open whole.

## How a new server learns that the old ones have stopped

None of the rejected options was built; these are arguments, not measurements.

| Option | For | Against |
|---|---|---|
| A command, `wayline migrate` | Explicit | It needs the same detection and the same fences, and adds a step that can be forgotten |
| Ask each listed address, as 0.4.0 did for 0.1.0 | No wait if all are down | It needs the old peer protocol, untagged frames included. It misses a server behind a broken link, and on a copy of a bucket it waits for the original's servers |
| Raise the level in `members` at once, so that old servers exit | Simplest | An operator who starts a rolling upgrade from 0.3.0 by habit would stop the whole cluster with the first new server. It still has to wait 15 s for their next read |
| **Store a member list that a running server would change, and CAS on it 20 s later** | Only the store is involved. One CAS both proves the absence and decides. An old cluster keeps serving | Each migration takes 20 s, once |

Every release refreshes `members` every 15 s. From 0.2.0 on it removes any address in the field of 0.1.0, so a marker goes there. Release 0.1.0 would use
that marker as an address, so it gets an empty list instead, to which it adds itself. Several new servers share one probe, and a crash at any step is repeated by the next start.

A paused server passes this test, so safety rests on the fences of 0.4.0, which moved and were not deleted, although the review proposed that:

| Paused release | What stops it |
|---|---|
| 0.1.0 | The catalog, shards and partitions get an envelope that it refuses (`Format1Fence`). It picks a retry's partition differently, and never exits |
| 0.2.0 | Its witnesses become unreadable, so it holds its replies (`UnindexedWriterFence`). It would create keys without names in the index. The migration now waits for these writes; 0.4.0 did not |
| 0.3.0 | Nothing new: it loads no root of a higher level, and exits at its next read of `members` |

`recover` fences all servers anyway, so it raises the level itself. That also gives a bucket of 0.3.0 a number offset, and two recoveries of one copy no longer repeat tokens.

## Key locks

The plan was to convert each `KeyLock` row into a key head, and to delete locks altogether. That fails on the rolling upgrade:

- A key can have a locked task in a lane, any number of old tasks in its blocked lane, and a head that 0.4.0 has made since, in a lane and at a position that no row names.
- Converting that takes a scan of the lanes and, for a long blocked lane, many commits.
- Between any two of them a server of 0.4.0 can own the partition. It would never end a head whose row lacks the flag, and it writes new locks whenever an old task is retried.
  So the conversion would have to wait for level 4, and until then the new server needs the locks all the same.

So locks drain instead. `KeyOrder` is deleted, with its limit on locks and the four paths that withheld tasks at that limit. `KeyLocks` in `migration` keeps a lock only for a task that already has one, is a delivery, or
is in a blocked lane. Those are resident already, so they need no limit. Any other task that leaves a lane without being a head is from before the setting, and has no order.
Once no release that writes locks can roll, a conversion at load time can remove the class.

## What was given up

- `NamedPartitions` and the search for a purge's record of format 1. They served a client of 0.1.0 that retries a call across the upgrade. That was a bug, and [both are back](../bugs/requests/retry-of-0-1-0-applied-twice.md).
- `Format1Fingerprints` stayed, as `Format1Records`: it reads stored records, and without it a reused ID would get another request's result.

## Tests

The simulation used to imitate an old release by lowering the present code's level, which no longer writes old data. Those tests now open 14 small buckets that the
simulation of 2999cb35 wrote at levels 1 and 2, two of them after its own upgrade to level 3 with old rows left. The first version had one `migration` package, and the
cycle test refused it: the root upgrade uses the state machines, which read old rows. So `migration.stored` is a leaf.

A bucket of `objects` from before 0.3.0 still depends on the store's listings for its old keys, in the scan and in a backup. Those releases stored the names nowhere else, so no migration can end that.
