# A commit log lost writes that were acknowledged after a short rollback

- Date: 2027-01-10

A model found it by reading; the manual listed it as a limit. `LogRollbackTest` reproduces it. The store undoes its last write, but no write of the rollback marker. The server acknowledges a further write, and crashes.

| The store lost | Result before the fix |
|---|---|
| An entry | The next owner found the hole and raised the alarm, but the later write was lost |
| The CAS with which the shard entered the log | No replay read the log, so the later write was lost with no alarm |

**Cause.** An entry is created if absent, which succeeds on a store that has gone back. Only the marker was checked, and it is rewritten after every 8 to 16 entries.

**Fix.** The barrier counts each endpoint's outages: 500 ms without an answer, or 16 failures in a row. After one, the log closes before it acknowledges another entry, and a root whose own endpoint had one leaves its log.
Each root continues by a CAS of its whole version. That stores the lost deltas again, or fails and raises the alarm if the root object went back. Nothing stored changes.

**Cost.** None in normal operation. After an outage or a pause of over 500 ms, the shards commit by CAS for up to a second, as they did after one of 1.5 s.

**Still open.** A rollback with no outage, such as a failover to a lagging replica within 500 ms, behaves as in the table. It can undo at most the entries since the last write of the marker.

**What failed.**

- **Reading back** covers that case too. Each entry waited for reads of the newest earlier entries and root objects, until one read had found each after a later entry was stored. It passed the directed tests and a model.
  But those objects are the youngest, so their reads are stale most often. In `JobCycleModel --layout packed`, a completion's median rose from 88 to 133 ms, a cycle's from 177 to 274 ms, and reads from 0.03 to 0.16 a cycle.
  Six tests of latency, goodput and read counts failed. It is the commit "Read back the newest log entries before each acknowledgement". Its model also showed that a late copy of an entry can hide an earlier loss.
- **Probing behind the fence** cannot help, by reasoning: a replay already does so, and the later deltas build on a lost one. Only the writer still has that. `backup` and `recover` create a fence in each of the 32 positions, so they trust no 404, and need no change.

**Tests.** `LogRollbackTest`; three cases failed before the fix, and the open case is an expected failure. The scenario `HOLE` of `testing/models/commit_log.py` loses a version without the new rule.
