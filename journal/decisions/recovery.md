# Making a recovery hold when reads lag

- Date: 2027-01-08
- Summary: How `recover` takes effect although reads of `format` and `alarm` lag.

## Problem

With reads 5 to 15 s behind, a server that started just after `wayline recover` granted token 2 where 2^40+1 was due. It read the old `format`
and a 404 for `alarm`. The design had assumed that a stale `format` would meet a fresh `alarm`, but both lag together.

The simulation never ran `recover`. `RecoveryRun` now does, on every 25th seed, and failed on each of the first ten. It showed four faults, not one:

| Fault | Fix | Planted bug |
|---|---|---|
| A starting server trusts reads | It rewrites `format` and `alarm` by CAS | `recovery-trusts-reads` |
| A running server does not see the alarm | `recover` overwrites its witnesses | `recovery-without-fence` |
| A plain message's attempt number repeats, and with it its receipt | Receipts carry the generation | `recovery-keeps-receipts` |
| A restored lease is renewed, although the lost writes had given its key to others | A token below the floor can only release or be revoked | `recovery-keeps-leases` |

## Proving a read at start-up

| Option | Verdict |
|---|---|
| Read several times, or wait | No bound on the lag is assumed |
| A write that must fail, which changes no tag | A rejected create proves that an object exists, but nothing proves that one is absent or unchanged |
| Keep the alarm in `format`, for one CAS in place of two | Servers of 0.2.0 write only `alarm`, and `init` on an emptied bucket would clear it |
| **CAS of the same bytes** | Chosen |

The earlier objection was that simultaneous starts conflict. They do not where tags are hashes of the content, because the tag stays the same. With opaque tags
*and* lagging reads, one server opens the bucket for each read lag. A start costs two more writes in a row.

A damaged `alarm` used to count as generation 1, which let a recovered bucket open. It now keeps servers from starting until `recover` replaces it, and running servers ignore it. At first three identical damaged
reads were enough, as for other objects. Seed 111661 damaged the same one of its 14 bytes three times in transit, so it now takes six.

## Running servers

A CAS on `alarm` in every check would be 50 writes a second to one key from 100 servers. Each server already does a CAS on its own witness every 2 s, so `recover`
overwrites those with the rollback marker, and waits 4 s. That alone did nothing: the rejected CAS led to a stale read, the verdict was inconclusive, and commits
continued. A rejection that no read explains now closes the barrier.

`recover` finds witnesses by listing and through `members`. If both omit a server, it stops at its first fresh read of `alarm`, as before.

A server that is starting can have its witness overwritten and then confirm the new format. Its first check would raise an alarm against the recovered bucket. So it
checks its witnesses again when the confirmed format differs from the one it first read, and exits without an alarm.

## Receipts

A floor under `attempt` would show users attempt 2^20+1. A generation in the receipt stores nothing. Receipts of 0.2.0 lack it, and are accepted, because the upgrade rolls.

At first the frontend refused an earlier receipt itself, before any root could look up the request's record. So after `recover` or `restore`, the retry of an applied
ack, nack or extend got `FENCED` and "not applied". Complete was not affected, because its key checks the token after the record.

| Option | Verdict |
|---|---|
| The partition compares generations after the lookup | An owner of 0.2.0 ignores the generation, and would settle a newer delivery |
| **The frontend sends the receipt with attempt 0 and token 0** | Chosen. No delivery matches, so any owner replays the record or answers `FENCED` |

A replayed extend reports `valid_for_ms` 0, as for any delivery that has ended.
