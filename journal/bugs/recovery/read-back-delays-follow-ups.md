# The log's read-back made follow-ups fall behind on a saturated loop

- Date: 2027-01-10
- Summary: A busy log no longer waits for a read before an entry that starts just after the last one was stored.

`GoodputTest.excessWorkersWaitInPollsAndNotInCompletions` failed in the first run of the whole simulation suite after [the read-back](log-acknowledges-behind-hole.md): 3.36 follow-ups were consumed for each cycle, where 4 arrive and 3.5 are required.

**Wrong lead.** Reverting any of three unrelated commits made it pass. Two of those only gave the seed another schedule, which eight seeds showed.

**Cause.** An entry waits for a read of the last one if none is in flight. That rule is meant for a quiet log, but a lagging loop often starts an entry 2 to 25 ms after the last was stored. A fifth of the reads are stale, and each repeat costs a turn of the loop.

| Variant | Seeds | Follow-ups for each cycle: mean; lowest | `LogRollbackTest` |
|---|--:|---|---|
| No read-back | 8 | 4.04; 3.83 | |
| The read-back | 8 | 3.59; 3.31 | Passes |
| A read's timeout of 2 s in place of 0.3 | 6 | 3.44; 3.19 | |
| No check of a root's entry into the log | 6 | 3.65; 3.38 | |
| No read first, if the last entry is under 100 ms old | 6 | 4.00; 3.72 | Fails: a lone write after a lost entry |
| No read first, if the entry was requested before the last was stored | 8 | 3.81; 3.47 | Passes |
| **No read first, if the last is under 100 ms old and two entries overlapped within 500 ms** | 8 | 4.01; 3.60 | Passes |

**Cost.** Such a log is treated as one with an entry in flight, so its open window for a loss grows by up to 100 ms. Every entry is still read back.
