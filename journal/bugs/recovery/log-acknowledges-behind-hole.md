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

That left a rollback with no outage, such as a failover to a lagging replica within 500 ms. The second fix, below, covers most of that.

**What failed.**

- **Reading back** covers that case too. Each entry waited for reads of the newest earlier entries and root objects, until one read had found each after a later entry was stored. It passed the directed tests and a model.
  But those objects are the youngest, so their reads are stale most often. In `JobCycleModel --layout packed`, a completion's median rose from 88 to 133 ms, a cycle's from 177 to 274 ms, and reads from 0.03 to 0.16 a cycle.
  Six tests of latency, goodput and read counts failed. It is the commit "Read back the newest log entries before each acknowledgement". Its model also showed that a late copy of an entry can hide an earlier loss.
- **Probing behind the fence** cannot help, by reasoning: a replay already does so, and the later deltas build on a lost one. Only the writer still has that. `backup` and `recover` create a fence in each of the 32 positions, so they trust no 404, and need no change.

**Tests.** `LogRollbackTest`; three cases failed before the fix. The scenario `HOLE` of `testing/models/commit_log.py` loses a version without the new rule.

## A rollback without an outage

**No use of the marker can show it**, by reasoning. The store can undo an entry just before the marker's next write is applied, and that write then succeeds. Only a request for the entry itself tells, so each entry costs one.
The first read-back was slow because each entry waited for about four reads, of which one in five is stale. But nothing has to wait for a read at once: a write that is lost within a few latencies of the rollback looks like a part of it.

**Fix.**

- `EntryVerifier` reads one byte of each entry, once a later entry is stored. The entry after the next waits for that read. If no entry is in flight, a new one also waits for a read of the last.
- After three stale or failed reads, or 300 ms, it repeats the entry's create, which lagging reads do not affect. If that succeeds, the entry was lost: the log closes, and each root's CAS stores its deltas again.
- A root's first deltas wait for one read of the root object that names the log, after the first is stored. If reads do not show it, a checkpoint decides. After a rollback that CAS fails, which raises the alarm.

**Cost.** `JobCycleModel --layout packed --rate 2000`, on the virtual clock; the last three periods of one run each, with requests for each cycle:

| Design | Completion p50, ms | Cycle p50, ms | Reads | Writes |
|---|--:|--:|--:|--:|
| Before | 86 to 88 | 175 to 178 | 0.11 | 0.21 |
| No entry waits for a read, so nothing bounds the loss | 88 to 89 | 178 to 180 | 0.33 | 0.21 |
| The next entry waits | 92 to 93 | 189 to 190 | 0.32 | 0.20 |
| **The entry after the next waits** | 89 to 91 | 180 to 185 | 0.32 | 0.20 |

The added reads cost about $0.08 for a million cycles, of $1.10. Their CPU time on real servers was not measured. A log keeps the bodies of about four more entries in memory.

**Still open.** The first is shown by a test, and the others are reasoned.

- In a busy log, about four entries after a lost one are acknowledged before its read ends. A crash before their roots' CAS loses them. The hole raises the alarm, unless the shard's entry into the log was undone too. Closing this is the first read-back, with half more latency.
- A late copy of an entry can hide the loss of an earlier one, and so can a read that still returns a lost entry.
- A later checkpoint is not read back, nor is the CAS with which a root leaves its log. If one is lost, the entries before it are deleted after 2 to 4 s, and a crash before the root's next CAS loses their deltas.
- Any failed precondition passes an entry's check, also that of a new owner's fence in the lost position. A model found that in a review; a read with another tag could close the log instead.
- If roots and log are on different endpoints, the root's alone can go back after its read.

**Tests.** `writeAfterAnEntryThatIsLostWithoutAnOutageSurvives` and `writeAfterAnAttachmentThatIsLostWithoutAnOutageIsRefused` failed before. Without the reads in the background, three of the six cases of `busyLogLosesNoWriteThatIsSentAFewLatenciesAfterTheRollback` failed.
`busyLogLosesNoWriteThatIsSentAfterTheRollback` is an expected failure. The exhaustive model does not have the new rule.
`OutageTest.storeOutageMovesNoRoot` took every read of a root or an entry for a load. It now leaves out ranged reads, which no load uses for these objects.
