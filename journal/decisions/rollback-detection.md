# Detecting a store that went back

- Date: 2027-01-08
- Summary: A running server detects that the store went back by rewriting a witness object.

## Problem

MinIO came back with an old disk. A running server that had granted token 6 granted token 3, with no log line. On an emptied
bucket it granted held keys. Remembering each root's version is not enough: a server forgets an idle key, and never knew
the keys of others. A read proves nothing either, because any read may be stale.

## Options

These were reasoned about. Only the last was built.

| Witness | Why not |
|---|---|
| One object for all servers | One key takes about 15 writes/s. After an outage each of 100 servers needs one, and each conflict needs a fresh read |
| Create-only markers, checked by creating the last one again | It needs no tag and no read. But if that write's reply is lost, or a gateway repeats it, it has destroyed its own evidence |
| A CAS on the newest tag alone | MinIO's `If-Match` creates a missing object, so an emptied bucket passes |
| **A chain for each process and endpoint** | Chosen. It costs two writes and a read for each check, and leaves a 20-byte object for each start |

A check first creates the object if absent, which must fail, and then extends the chain by CAS. If that fails and a read shows
an earlier version, a CAS on that version's tag decides between a stale read and a rollback. Both writes that must fail carry a
marker, so their evidence survives a lost reply.

Old witnesses are not deleted. A listing's times may be wrong and a process may pause for any time, so a cleanup could raise a false alarm.

## When to check

The first plan was "after a failed request". That is wrong twice. At 0.1% errors a busy server sees several failures a second,
and an idle one sees none during a whole outage. The rule is now 500 ms without an answer, or 16 failures in a row. The check
runs beside the commit, and only the commit's result waits. The first call after a quiet half second therefore takes two write
latencies, not one.

Only a rollback that undoes a witness write can be seen, so a check also follows each commit within 2 s. At first that meant the
server's own commits, and 8 of the first 133 rollback seeds granted a lease: a server that had been idle since the backup had an intact
witness, and inherited the alarmed server's roots. Heartbeats now report commits, so every server checks while any of them commits.

Deletions wait for a check *before* they are sent. A chunk is deleted 30 s after its value was replaced; after a rollback, the
restored root references it again, and that deletion would destroy the backup.

## The alarm

It holds the lowest generation that may serve, so `recover` never has to delete it, and a stale read of an old `format` meets it too.
It is not named after the bucket ID, because a rollback can bring an old ID back. Servers read it at the start and in every check.
A store with stale reads can hide it from a server that started after the rollback, until a read is fresh. A CAS at each start would
close that gap, but would make simultaneous starts conflict, with a full read lag for each conflict. That choice was wrong: see [recovery.md](recovery.md).

The store monitor used to test a silent store by creating `format` if absent, which recreated it on an emptied bucket. It now writes `ping`.

## Evidence

Every 25th simulation seed is a `RollbackRun`. The planted bugs `rollback-*` each remove one of the rules above. `RollbackTest`
runs the old disk, the emptied bucket and `recover` on MinIO, whose `If-Match` the simulator does not have.

## MinIO restarts in less than 500 ms

`RollbackTest` failed once in CI: a server granted a lease on an emptied bucket. MinIO is ready 466 to 494 ms after its start, below the silence that counted as an
interruption. The limit is now 200 ms for any endpoint but Amazon's. I first tried five times the duration of the last check, from 100 to 500 ms;
that multiplied the witness writes of a hot lease, which `HotLeaseTest` caught.
