# Commits whose cost follows the loops

- Date: 2027-01-10
- Summary: The design of a commit log that a loop's busy shards share, and of its alternative, few roots.

## Problem

In `packed`, each of 64 shards rewrites its root about 15 times a second, whatever the load. A profile of 0.4.0 on three small servers gave:

- 5.2 KB of inline payload a cycle cause 35 KB of writes, because every commit repeats all rows since the last flush.
- With one root for each loop, a cycle took 24% less CPU time and a third of the writes, but its p50 latency rose by 115 ms.
- One CAS is in flight, so a call waits for half a write before its own begins. A saturated root grows, and commits ever more rarely.

The shard count is fixed at `init`, and one that suits 3 servers is wrong for 30.

## The log

Each loop writes one log of numbered entries, by create-if-absent, several at a time. An entry has one **delta** for each shard that changed or has a reply waiting.
The shard's root object is a checkpoint, which names the log and a position.

| Question | Choice | Why |
|---|---|---|
| What is a delta? | The difference between two `RootVersion`s: changed inline rows, removed keys, appended request records | Replay is one pure function that returns what a CAS would have stored. No rule, loader or backup step knows of logs. A log of commands would need every old rule for ever |
| When does a shard log? | While its loop has two or more commits in flight on average | Below that a log saves no write, and an entry would wait for its predecessor. An idle bucket has no log |
| What if anything goes wrong? | The log closes, and each root continues by CAS | A CAS of the whole version includes every delta, acknowledged or not. So fences, timeouts, split views and lost roots need no recovery path of their own |
| When is a checkpoint written? | Beside the log, just after a flush, once for each root in 128 entries or 12 MiB | The root object is then smallest, and the tail bounds a replay |
| Where is a log stored? | In one prefix | Spread over all, one throttled prefix would stop every loop. A log that times out is replaced by one elsewhere |
| How is a running writer fenced? | By a second fence, 8 entries ahead | A read and a create take as long as 3 entries, so a fence at the end that reads show would never win |

### Safety

Reads, refusals and expiries rely on a successful CAS as the proof of freshness. They become empty deltas: another owner must fence the log before its first CAS, so an
entry with no fence before it proves as much. A create does not prove that the store has not gone back, as a CAS on a recent version does, so each entry waits for a read of the rollback marker.

`testing/models/commit_log.py` explores one writer with two roots, takeovers from any old version, arbitrarily stale reads and late writes. Its four scenarios have 617,000 states, and take 30 s.
None violates an invariant. Dropping any rule does:

| Without this rule | States until the violation |
|---|--:|
| Acknowledge only a contiguous prefix | 917 |
| Find the end by a fence, not by a 404 | 11,629 |
| A takeover counts only after a CAS on the version that it read | 24,714 |
| Never delete a fence | 78,968 |
| Log only after the CAS that names the log is proved | 36,511 |
| Log nothing once a CAS that leaves the log has begun | 3,041 |
| The sweep asks each root's owner for a confirmed position, and does not read the root | 307,527 |
| Truncate below every root's position, not only below those that an entry has deltas for | 109,822 |
| Truncate only after the checkpoint is proved | 9,939 |
| Check the rollback marker for each entry | 1,145 |

The model is small: two entries, and two root writes or two takeovers. It treats the marker's check as exact, although a marker reveals only a rollback of over 2 s.
My first truncation scenario had one root write, and stayed safe without the ninth rule, because the other root still held the entry.

## Few roots

One or two roots for each loop need no new format, and `--shards 12` or 24 has that shape on three servers of four cores. But the count must then follow the cluster, so roots must split and merge online:

| Part | Work |
|---|---|
| Routing | A key's shard is its digest modulo the count. It becomes a versioned map, in servers, both libraries and receipts |
| The handover | Two roots must change together: freeze the parent by CAS, create the children, publish the map. Calls wait for three writes and a load |
| Segments | Their names carry their root, whose epoch fences cleanup. Children either share them, with counts across roots, or copy the whole table |
| Request records | They are found by the request's hash, not by its key, so both children keep all of them for 370 s |
| Partitions | A partition's shard follows from the count. Its message IDs, relay numbers and each source's high-water mark must survive, and each task must move to its key's new root |
| Merge | Two clocks, two epochs, two relay sequences and two sets of floors become one |

I estimate 2,000 to 2,500 lines, most of them in the rules of queues, against about 1,200 below the rules for the log.
