# Commits whose cost follows the loops

- Date: 2027-01-10
- Summary: A log that a loop's busy shards share halves the dollars and lowers the latency, but saves little CPU time; it wins over few roots, and is the default.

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
| What if anything goes wrong? | The log closes, and each root continues by CAS | A CAS of the whole version includes every delta, acknowledged or not. So fences, timeouts and lost roots need no recovery path of their own |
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
| Never delete a fence (now: only its writer, after the close) | 78,968 |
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

I estimate 2,000 to 2,500 lines, most of them in the rules of queues, against about 1,600 below the rules for the log.

## Comparison

One build ran all three designs: 8a0a9402, "Reserve memory before a log is replayed". The log was turned on with `WAYLINE_SERVER_JVM_FLAGS=-Dwayline.unsupported.commitLog=true`.
They ran at the same time on 10 cores each of a 32-core virtual machine, three times, and changed their cores each time. So the clusters have half the fleet's size, with its load and shards for each loop.
No run that reported had a violation. **These runs are noisier than the CPU differences that they were meant to decide.**

### The fleet at half size

`peak.json` with `--scale 0.5 --connections 15000 --secure --enqueue-batch 1000 --server-cores 2`: 4,000 cycles/s on three servers, for 28 s after 50 s of warm-up.
In each round the run on cores 10 to 19 ended by SIGKILL, for a reason that I did not find, so each design has two runs. In round 2 the host stole 157 CPU seconds.

| Design | Round | CPU ms a cycle | Wait p50 / p99, ms | Cycle p50 / p99, ms | Writes/s | KB a cycle | $ per million | Commands a cycle | Hot lease, grants/s |
|---|--:|--:|---|---|--:|--:|--:|--:|--:|
| 32 roots by CAS | 1 | 0.83 | 234 / 467 | 385 / 675 | 647 | 39.7 | 0.86 | 4.3 | 9.3 |
| | 3 | 0.84 | 230 / 864 | 375 / 1,196 | 656 | 39.6 | 0.85 | 4.3 | 8.9 |
| 6 roots by CAS | 2 | 0.89 | 341 / 2,431 | 570 / 3,181 | 170 | 34.5 | 0.30 | 3.7 | 5.1 |
| | 3 | 0.72 | 297 / 738 | 486 / 1,030 | 193 | 34.1 | 0.31 | 3.7 | 7.7 |
| 32 roots, log | 1 | 0.77 | 221 / 417 | 354 / 610 | 277 | 21.9 | 0.44 | 4.7 | 8.4 |
| | 2 | 0.93 | 269 / 2,392 | 439 / 2,892 | 233 | 23.1 | 0.37 | 4.4 | 6.3 |

Within a round, the log took 7% less CPU time than 32 roots, few roots took 14% less than 32, and the log took 5% more than few roots. Each is one pair.
The dollars omit the reads that grow as keys fill, so a long run costs more in every design.

### At saturation

Two servers of 2 cores were offered 6,400 cycles/s (`--servers 2 --rate-factor 1.6`). No run met the limits; a rate above the offered one drains a backlog.

| Design | Cycles/s | CPU ms a cycle | Cycle p50, s | Delivery p99, s | $ per million |
|---|---|---|---|---|---|
| 21 roots by CAS | 6,495; 6,152; 6,606 | 0.61; 0.65; 0.57 | 6.0; 4.4; 0.8 | 15.6; 17.3; 3.1 | 0.36; 0.38; 0.44 |
| 4 roots by CAS | 6,132; 5,741; 6,857 | 0.61; 0.65; 0.52 | 6.0; 7.6; 3.2 | 19.4; 28.7; 16.8 | 0.22; 0.23; 0.23 |
| 21 roots, log | 6,181; 6,327; 6,350 | 0.64; 0.62; 0.57 | 6.7; 2.6; 0.6 | 20.3; 6.4; 0.9 | 0.27; 0.29; 0.30 |

The log had the lowest latency twice, and was the worst in the first round, with 9 failed calls. No design saves CPU time here: a saturated loop batches anyway.

### A kill

The half-size runs killed a server at second 28. They decide nothing: the two survivors saturated, and the bench declared its generator limited in all six.
The wait p99 over the whole run was 7.9 and 4.0 s with 32 roots, 10.5 and 4.1 s with few, and 7.7 and 9.3 s with the log; 22 and 0, 114 and 0, and 12 and 216 leases were lost.

On the virtual clock, which charges no CPU time, 200 holders wrote 2 KB without a pause on three servers. These are the times from the kill until their keys had two more writes, in ms, for three moments of the kill:

| | 170 keys, so about half of the moved ones | All keys |
|---|---|---|
| CAS | 336, 358, 358 | 589, 1,324, 530 |
| Log | 394, 409, 418 | 584, 530, 1,281 |
| CAS, 20% stale reads | 390, 413, 465 | 759, 716, 708 |
| Log, 20% stale reads | 464, 472, 558 | 684, 701, 721 |

So the replay and the fence cost the median key about 60 ms, and the last one nothing. The first CAS after the replay is up to 2 MB on a real fleet, which this does not show.

### Many shards, a fast store and a light load

One run each, at 2,000 cycles/s on two servers of 2 cores, on a machine that other work overloaded. Trust the counts, and not the times.

| Case | Design | Writes/s | KB a cycle | $ per million | CPU ms a cycle | Cycle p50 / p99, ms | Commands a cycle |
|---|---|--:|--:|--:|--:|---|--:|
| 5 shards for each loop | Log | 169 | 23.6 | 0.50 | 0.88 | 355 / 587 | 5.0 |
| 20 for each loop, as 240 on the fleet | CAS | 1,250 | 51.1 | 3.17 | 1.14 | 436 / 743 | 6.3 |
| | Log | 243 | 24.2 | 0.67 | 0.96 | 378 / 614 | 6.8 |
| `s3-express`, 5 for each loop | CAS | 707 | 42.5 | 1.83 | 1.04 | 154 / 340 | 5.1 |
| | Log | 318 | 23.1 | 0.91 | 1.00 | 161 / 517 | 5.5 |

At a light load no log opens (`CommitLogTest`), so nothing changes. Few roots make calls share a root there, and so wait for its write.

## Decision

The log. Few roots are 30% cheaper still and may take 5% less CPU time, but they add about 110 ms to a cycle, which misses the fleet's limit of 430 ms, and they need online splits in the rules of queues.
The log has the lowest latency, 45% fewer bytes than 32 roots, and half their dollars. With it, four times the shards cost a third more dollars, where CAS costs 3.7 times as much as on the half-size fleet.

**My expectation of 30% less CPU time was wrong.** In a profile with the log, building deltas and entries takes 2% of the server, flushes 4%, and sending writes 8%, half of that MD5. Little is left to gain in commits.
What few roots gain seems to come from fewer partitions, and so fewer and larger relays and dequeues: 3.7 commands a cycle against 4.7. That rises to 6.8 with 20 shards for each loop.

## What failed

- `recover` checked the references of the checkpoint, and reported an intact shard as lost. It now replays the log too.
- A store that dropped every entry stalled the shards again every few seconds, because a period without a commit forgot the failed log. A log whose first entry fails now delays the next by 30 s.
- I let a new owner wait while the log's writer was running, to spare that a fence. It was not needed: 21 graceful moves caused no fence without it, because the load reads the root again and finds the writer's last CAS first.
- The simulation's check for orphans failed on entries that background commits had just written. It now requires that each unneeded entry disappears, not that there is a moment with none.

## Making it the default

On the whole fleet, one run each, the log took 0.64 against 0.74 ms of CPU time a cycle and $0.47 against $0.94 per million, with a cycle p50 of 347 against 427 ms.

| Gap | Choice | Rejected, by reasoning only |
|---|---|---|
| Damage to an entry blocked all its shards | Each delta is encoded like a root, behind a directory with its own checksum. Damage blocks a key or a shard, and `recover` passes over it. The second checksum is estimated to cost 1.3% of the CPU time | A second copy doubles the writes |
| A rollback that the marker misses leaves a hole, where a replay ended silently | An entry counts the acknowledged ones. A replay reads 32 slots beyond its fence, and a hole under a current checkpoint raises the alarm. The marker is rewritten every 8 to 16 entries, so it reveals a longer one. `recover` keeps the later deltas of each shard that had none in the hole | Reading an entry's predecessor before its acknowledgement waits for each stale 404 |
| Each loop read a lost log, and reserved only the usual tail | One reader for each server. Its reservation grows with the entries; if it cannot, they are applied in order and dropped | Reserving the largest tail would replay a small server's logs one at a time |
| Fences stayed for ever | A writer's sweep deletes those of the logs that it has closed | A timer would make fencing depend on clocks. A ring of slots under `If-Match` fails on stores where that creates missing objects |

**A dead writer's fences must stay.** Under stale reads only a conditional write tells a paused writer of a takeover, and its create fails only while the fence exists.
They grow with the servers' starts, like the markers. A `backup` or `recover` of crashed servers adds 32 for each log: its first version trusted the 404s beyond the fence, and lost the later writes in the test.

A log that is no longer needed now closes only with no entry in flight. Such an entry stayed until the sweep, which failed a test in 3 of 4 schedules.

A hole is still worse than CAS in one way. A shard with a delta in it loses what was acknowledged after the rollback, if its server crashes before the next checkpoint; CAS would have refused those calls. That now needs a rollback [without an outage](../bugs/recovery/log-acknowledges-behind-hole.md).
If the server survives, it loses nothing, unlike CAS. A server's search for a hole trusts 404s, so stale reads of all the later entries hide it.

### Tuning

`JobCycleModel --layout packed` on the virtual clock, one seed, in windows of 5 s after the first:

| Case | Design | Cycle p50, ms | Cycle p99, ms | Writes a cycle |
|---|---|---|---|--:|
| `s3-express`, 1,500 cycles/s on two servers of 2 cores | CAS, 6 windows | 59 to 63 | 135 to 188 | 1.17 |
| | Log, two entries in flight, 1 window | 57 | 209 | 0.50 |
| | Log, one in flight up to 10 ms of latency (kept), 6 windows | 58 to 60 | 116 to 139 | 0.35 |
| 50 cycles/s on the fleet's servers | CAS, 7 windows | 335 to 359 | 528 to 1,007 | 5.4 to 6.1 |
| | Log, 7 windows | 317 to 347 | 494 to 2,538 | 5.3 to 5.9 |

Two of the log's windows at 50 cycles/s had a p99 above 1.6 s; each has 250 cycles, and I did not trace them. A tail of twice the size made 120 against 134 writes/s in one pair of quarter-size fleets,
which were overloaded by 10% of steal time, so it was not adopted. Other depths, and chunks inside entries, were not tried.

Two pairs of whole fleets lost a server 3 s into a measurement of 25 s. A timeout of mine ended them before their reports, so there are no recovery times. In the timeline's line at second 70,
the wait p99 was 3,543 and 1,755 ms by CAS, and 1,937 and 1,006 ms with the log; the kills' times differ by some seconds, and the first pair had steal time. Two survivors then made 1,230 to 1,300 writes/s by CAS, and 410 to 450 with the log.

### What it exposed

With the log, a general overload left one loop's lag at 130 ms, just below the limit from which latencies are ignored. The lag made the store look slow, and the server lost all its roots in 4 of 5 seeds of `WeightModelTest`. The margin now includes the lag.
`BlockedLoopTest` failed in 1 of 5 seeds without any log entry, and passed after a rebase; its cause is unknown.

## What remains

- In one saturated run, about 40% of the replies came by CAS, so logs seem to close under overload. The model, at 60% of a loop's time, closed none.
- One audit of 100 s with 22 faults found no violation. A long one, the fleet's recovery time and its cost after these changes are not measured. A rolling upgrade from 0.4.0 passed, but its report does not show whether a log opened.

**The log alone does not let a bucket grow to 100 servers.** 64 shards still occupy at most 64 loops. A default of 256 or 512 becomes affordable in writes, but first a task queue must stop
having a partition in every shard, which causes the extra commands. A bucket of 0.4.0 needs a split in either design.
