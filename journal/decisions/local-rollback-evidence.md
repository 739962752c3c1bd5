# Detecting a rollback by a local file

- Date: 2027-01-10
- Summary: Each server records its witness on its own disk, and a starting server tests the records that it finds before it serves.
- Supersedes: undetected-rollback.md

## Problem

A server that started after a rollback served the old data without an alarm, because only a running process remembered its witness. The memory need not be authoritative: any true statement
about the store's past is evidence, and without it a server is where it was before.

## Design

A record says that the bucket with this ID, at this location, once had this version of this process's witness. That stays true for ever, so an old or copied file cannot be wrong.
`recover`, `restore` and `init` give a bucket a new ID. A copy keeps the ID, so the file also has a digest of the store's URL, region and endpoints.

These were reasoned about; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Whose file? | One for each address, which pods change; one for each machine, which needs a lock | One for each process. A server tests all, and deletes those that it has proved once its own is synced |
| What proves a loss? | A read, which may be stale; the witness's marker, whose lost reply would look like a fence | A CAS of the older version's own bytes, or the creation of an empty version. It can be repeated |
| What proves that none happened? | A CAS of the newest version, which changes an opaque tag under a neighbour that is still running | A read. One that returns a lost version costs the detection |
| And if reads lag? | Waiting, which would add the whole lag to each restart | Five attempts before serving, then one a second for 10 minutes |
| A fence's marker? | An alarm | No evidence: whoever wrote it stores the alarm too |

The file is written on its own thread after each write check, so no call waits for it. A graceful stop adds a check, so that the last 2 s are covered too.
The alarm names a generation above that of every record, so the recovery of a snapshot from before earlier recoveries needs no `--min-generation`.

**Cost.** A start reads one object for each record and endpoint, within the second for which it waits anyway.

**Wrong guess.** The simulated disk first ran on the server's loop. That shifted the random draws of every directed test, and `DelayedBacklogTest` made 3,088 reads of its 3,000. It passed again with the disk off the loop, where the real one is.

## What remains

A rollback is undetected if every starting server lacks the files, if the files went back with the store, if it undid only single objects or the last 2 s before a crash, or if reads still return the lost witness.

A snapshot from between a stop and a recovery is intact by its own ID's records. I had accepted that, but a model, as a tester, showed tokens dropping by 2^40 with no warning. From feature level 4, `format` and the records list the last 64 IDs that recoveries replaced, and the return of one raises the alarm.

**Tests.** `LocalEvidenceTest`, `StateDirectoryTest`, `RollbackTest.oldDiskIsRefusedAlthoughNoServerRanDuringItsRestore`. Every restart in a random seed tests its records, and any alarm there fails the seed. Planted bugs: `rollback-record-*`.
