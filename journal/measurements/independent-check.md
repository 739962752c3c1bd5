# An independent check of the promises

- Date: 2027-01-08
- Summary: The audits that models wrote from the documentation alone, with their findings and runs.

## Problem

`checker` and the simulation were written with knowledge of the server, so they can share its assumptions. A user has only
the documentation. `audit/` was written from the README, `docs/`, `--help` and the design's six promises, without reading
any Java source, the protobuf files or the Python client. Field names that the pages lack came from a server's replies.

## Decisions

**Direct checks, not a search for a linearization.** Every value and body is unique, and replies carry tokens and versions,
so the order of effects is known and each promise becomes a comparison. A search was not built: it would need a model of
expiry, and each write with an unknown outcome stays open for ever. A direct check also names the two or three calls that
prove a violation.

**One process, one monotonic clock.** Exclusion can then be checked to the millisecond with no assumption about clocks.
The price is the rate: with its pauses, the load makes 170 to 320 calls/s. It contends on 32 keys instead of spreading, and
says nothing about overload.

**Every attempt is recorded, not only every call.** "Not applied" can be tested only if the client then does not retry, so a
fifth of the acquires, enqueues, completions and intermediate writes are sent once. Unknown outcomes are rare without
faults, so a tenth of first attempts get a timeout of 1 to 50 ms and are retried on another server.

**Each forged history has a valid twin.** A check that rejects everything would pass a test that has only violations.
There are 58 pairs for 33 checks.

**Store faults.** At first they changed only with a restart, because the control API had no documentation. A setting then
lasts until the next restart, possibly through the drain, so it had to allow progress. With the control API the audit also
makes every read stale or missing for seconds.

**libfaketime.** Debian's 0.9.10 works with `FAKETIME_FORCE_MONOTONIC_FIX=0`; the logs of one run's servers show the years
2026, 2027 and 2028. conda-forge's 0.9.8 lacks that switch: a simulator that started and idled for 5 s took 13.5 s of CPU
time, against 4.8 s. CI installs only from conda-forge, so its 20 s run has correct clocks.

**Delays only with correct clocks.** Delays use a server's wall clock, so under jumps of a year any delivery time is valid, and
a queue might not drain. The load sets `delay_ms` only in runs without wrong clocks, which include CI's.

**Dead letters in queues of one message.** The shared queues are redriven every second, which hides when a message became a dead
letter. A dequeue with an unknown outcome counts as a possible delivery.

## Findings

**A small checkpoint did not always come with its lease or task.** In the first run, 49 of 739 grants with a state of at most
64 KiB had its version, size and checksum, but no `data`. A worker written from the API page would take that for an empty
checkpoint, and overwrite the real one.

The first guess was wrong. That run had 20% read errors, so the report pointed at those, and aa926fc made a grant fail when
its value cannot be read. The check still failed. Grouping the grants by how their value
had been written settled it: in three runs, all 528 without `data` had a value that was staged and then published by
`Complete`, and none of the 7,606 with `data` had. ed307a2 keeps a small staged value inline. Group the failures before naming
a cause.

**Intended behavior that the documentation lacked or contradicted**, now corrected:

- A retry "returns the first result", but a replayed grant has the current state and `valid_for_ms` 0 after its end, and a
  replayed dequeue omits ended deliveries. `check_replays` compares tokens and receipts; the lease and state checks cover
  the recomputed fields.
- `valid_for_ms` can exceed `ttl_ms`; `expected_version=0` matches a deleted state; a revoked holder cannot release.
- The simulator's faults were listed nowhere.
- Two limits followed only from the architecture page: an empty dequeue is not committed, and the order of waiters is in
  memory. So the load does not replay empty dequeues, and tests that order only after the faults. Neither was observed.

**A wrong check.** The first `check_delays` reported 4 early deliveries in a run of 120 s (`packed`, seed 7). Each followed a
delayed nack of the message's last attempt, and then a redrive, which "makes every dead letter ready again". The check now
exempts only that sequence, and the recorded history passes it. `attempt` keeps counting after a redrive, so
`check_dead_letters` bounds it only before a queue's first redrive.

## Runs

"One host" is `audit/run local`. On five machines, the store, three servers and the load each had a virtual machine with 2
cores, and both layouts ran at once, each with its own processes.

| Servers | Runs | Calls | Faults | `inline_state` violations | Other violations |
|---|---|---|---|---|---|
| Before ed307a2 | One host, 2 of 20 s and 4 of 150 to 200 s | 153,373 | 153 | 1,159 | 0 |
| Before ed307a2 | One host, 5 of 450 s | 459,065 | 448 | 3,031 | 0 |
| Before ed307a2 | One host, 5 of 300 s, seeds 116 to 120 | 302,631 | 338 | 2,350 | 0 |
| Before ed307a2 | Five machines, 300 s for each layout | 174,589 | 4 partitions, 1 freeze, 3 power losses | 1,916 | 0 |
| ed307a2 | Five machines, 240 s for each layout | 152,054 | 3 partitions, 2 power losses | 0 | 0 |
| ed307a2 | One host, 5 of 300 s, seeds 116 to 120 | 324,593 | 271 | 0 | 0 |
| 5b6d1de | One host, 2 of 300 s: `objects` with seed 120, `packed` with opaque tags and seed 116 | 119,723 | 128 | 0 | 0 |
| 5b6d1de | Five machines, 300 s for each layout | 191,011 | 6 partitions, 2 freezes, 2 kills, 4 clock jumps, 4 power losses | 0 | 0 |

Each power loss dropped the unsynced writes of the store's machine. In each run, one came while all servers were cut off from
each other, and one hit the servers' machines too. The partitions also isolated a server from everything but clients, and
dropped only the store's packets to one server. Those runs have no fault log, so `check_store_outages` does not apply to them.

On 5b6d1de, one partition was between only two servers, and two more between servers were one-way. One server's wall clock was an
hour ahead for 120 s, and another's an hour behind for 150 s. All of that commit's runs in the table had wrong clocks, so they did
not use `delay_ms`.

## A second check, after the rewrite of the core

A model that wrote none of the code made this check. Unlike the first, it read the servers' source, and so the additions to
the audit below were not written blind.

### Promises and their checks

| Promise | `checker` | `audit` | Not checked in a recorded history |
|---|---|---|---|
| P1, exclusive leases | `OVERLAPPING_LEASES`, `TOKEN_REUSED`, `STALE_TOKEN` | `exclusion`, `token_order`, `fencing`, `write_order` | Revocation at the peak |
| P2, fresh and intact state | `STALE_READ`, `WRONG_CONTENT`, `VERSION_ORDER` | `freshness`, `state_contents`, `preconditions`, `unordered_writes` | Cleanup of a value that nobody reads again |
| P3, no lost messages | `MESSAGE_LOST`, `DELIVERED_AFTER_ACK`, those of P1 | `no_loss`, `visibility`, `removal` | The audit's load is too low to grow a queue |
| P4, retries and outcomes | `APPLIED_TWICE`, `UNEXPLAINED_EFFECT` | `replays`, `request_id_conflicts`, `error_replies` | A generated ID after 5 minutes, outside the simulation |
| P5, no guesses | `FENCED_WHILE_VALID` | `validity`, `store_outages` | Deadlines, outside the simulation |
| P6, atomic tasks | `COMPLETED_TWICE`, `PARTIAL_COMPLETION`, `APPLIED_TWICE` | `atomic_completion`, `completion_counts`, `unknown_completions` | |
| No legal calls crash a server, or store what it cannot load | None | None | Only `crashed_servers` and the bench's final restart. `docs/guarantees.md` omits this promise |
| Waiters are first in, first out | None | `waiter_order`, after the faults | `fifo_violations` never fails a bench run |
| Purges, dead letters, delays, expiry | `DELIVERED_AFTER_PURGE` | `purges`, `dead_letters`, `delays`, `expiry` | All of them at the peak |

### Faults at the peak

One run each, for the whole duration, with `--server-cores 4 --audit-fraction 0.1`. No run had a violation, a crashed server, an
unreadable key or an undrained queue, in 209 million events. Other jobs shared the 32 cores, so the times are pessimistic. The last
column is the machine's median number of runnable threads; where it is 60 or more, the times say little about the servers.

| Workload | Layout | Commit | Failed calls | Lost leases | Wait p99, calm (ms) | Recovery (s) | Runnable |
|---|---|---|---|---|---|---|---|
| `total-crash` | `packed` | 53b1581 | 0 | 7,360 | 16,556, 2,734 | 24.6, 23.3, 16.5 | |
| `total-crash` | `objects` | 9f7999f | 23,260 | 13,349 | A miss, 11,665 | None | 46 |
| `peak-failover` | `packed` | 9f7999f | 0 | 0 | 1,678, 339 | 1.4, 3.1, 2.6 | 41 |
| `peak-failover` | `objects` | ad5909c | 0 | 0 | 8,106, 6,779 | None | 60 |
| `slow-server` | `packed` | ad5909c | 0 | 0 | 2,331, 400 | 4.1, 2.8, 3.6 | 22 |
| `slow-server` | `objects` | fc0f94b | 4,111 | 2,909 | 23,003, 14,221 | None | 85 |
| `rolling-restart` | `packed` | ad5909c | 0 | 0 | 1,061, 291 | 1.3 | 33 |
| `rolling-restart` | `objects` | fc0f94b | 0 | 2,852 | 23,216, 13,599 | None | 76 |

**After a total crash, servers are ready within 6 s, and then saturated.** In `objects`, the JIT compilers took a quarter to two
fifths of their 12 cores for 18 s. Renewals wait as long as new work does: in `packed`, the p90 of `extend` was 10.3 s, and that of
`enqueue` 9.4 s, against a TTL of 15 s. `RootHost.isOverloaded` considers memory and the store, but not a loop's delay.
`faults[].lost_leases` counted only 1,563 of the 7,360, because its window ends 15 s after the fault.

**A slow server regains roots while it is still slow.** Its share fell to 0 after 2 s, rose to 3/8 from 11 s on, and fell again
after 21 s. Meanwhile the wait p99 of a second rose from 346 to 6,996 ms.

**Waiters lose their order in a failover**, as the limits allow: 117 to 183 grants out of order in each `packed` run that kept two servers.

### The audit

It could no longer pass. It counted `partition_count` and `consumer_count` as messages, and did not know the rule for unordered
writes. It now checks that rule in both directions, and uses `next` and generated IDs. Four runs of 120 s, two for each layout, had 121,257 calls
and 92 faults. They found:

- **A retried `ConfigureQueue` returned the queue's present settings**, four times in two runs. Nothing was applied twice. With a reply that is built from the
  request, two more runs had no such case.
- **A message became a dead letter after one delivery, with `max_attempts` 2**, once. While replies between servers were held, a dequeue with a visibility
  of 150 ms took 830 ms, and its only attempt returned no message. The next delivery had `attempt` 2. The likely cause, not reproduced: the server sent
  the command again, and `Claimer.replayDequeue` omits a delivery that has ended. The check is unchanged.
- A retried enqueue has the present `partition_count`. That is a routing hint, and is now documented.
- A retry of an empty `next` delivered a task, as that of an empty dequeue may. The load replays neither.

### Changed fault tests

| Change since 38c9446 | As strict? | Now |
|---|---|---|
| `handOffCostsOneSmallWrite` omits witness writes | For a hand-off: 2,548 writes against 2,600. The 200 witness writes have a limit of 225 | Kept |
| `pingOvertakesBacklogOfUnsentRequests` counts requests | Yes: a failover would send the caller's requests | Kept |
| `QueueFloodTest` allowed 60 and 100 more writes | No: any kind of write could use that | The earlier limit also holds, without witness writes |
| 300 forwards a second for each request and root | No | For each request, except a purge or a redrive |
| Seeds with little memory get more for the audit | No | Servers of the same size must first load every root |
| The long delay replaced the long pause | No: clients were idle | A fifth are the earlier pause |
| Only roots were protected from deletion and unconditional writes | No: the format and the member list had been too | Exceptions are listed by name |
| Directed simulations had a cache of 256 MiB | No | 1 MiB again |
| `BenchSmokeTest` lost `objects` with tasks over gRPC on `smoke.json` | No | Restored |

The drain still needs the larger memory. With 24 to 128 KiB in every seed and no increase, 10 of 200 seeds made no progress. Six, all
under 41 KiB, still made none after their request records had expired. A partition with a root of its own counts as 7 KB, so such a budget
probably cannot hold the workload's partitions. Whether a real budget can reach that state was not tested.

Restoring the long pause changed the random draws, and the 400 seeds then never had an ID ahead of the cluster time. Clients now send a few on purpose.

## A third check, for 0.3.0

A model that wrote none of the product listed the promises from the documents, ran `testing/audit` against them, and reviewed the changed
fault tests. It read product code only to size the load and to interpret findings and test changes.

### Method

The audit's load kept backlogs near 60 messages, too few for any to move, and no check covered what 0.3.0 adds. Commit fb524d5 extends both:

| Promise | Load | Check |
|---|---|---|
| Messages that move keep their IDs, arrive once, and are counted and purged | Batches and fan-outs of 1,250; 250 stored before the queue grows | `message_identity`, `no_loss`, `removal`, `purges`; new `message_counts` |
| A key acquired early is fenced, has fresh state, and uses no attempt | 16 consumers with `next`; others acquire and revoke three of the keys | `exclusion`, `token_order`, `freshness`; new `unseen_attempts` |
| `refund_attempt` and `error` | 30% and 70% of nacks | `dead_letters`; new `last_errors` |
| A retried `next` returns the same deliveries | 20% replayed at once | `replays`; new `replayed_deliveries` |
| No dead letter without a delivery | Queues of one message | `dead_letters`, `unseen_attempts` |
| Nothing expires until 3 s after an outage | Store outages and kills; kills of all servers | New `outage_survival` |
| A restore keeps state, messages and request records | `--restore`: all servers are killed under load, and restart on a restored backup | All |

Each round has eight runs, both layouts on each of four 8-core virtual machines: wrong wall clocks; the same with opaque tags; the `s3-standard`
profile; and `--restore`. No failed run was discarded. The servers' counters are lower bounds.

| Commit | Runs | Seeds | Calls | Faults | Moved messages | Prefetched leases | Runs with a finding |
|---|---|---|---|---|---|---|---|
| 1b71cdd, previous audit | 4 of 120 s | 130 to 133 | 136,772 | 94 | Not read | Not read | A: 1 |
| 1b71cdd | 16 of 180 s | 10 to 17, 20 to 27 | 651,543 | 610 | 40,348 | 38,403 | A: 8, B: 1, C: 2, D: 4 |
| 79e3060 | 8 of 180 s | 30 to 37 | 344,022 | 301 | 12,279 | 18,456 | A: 1, C: 1, D: 2 |
| 1a72313 | 8 of 180 s | 10 to 17 | 324,839 | 312 | 17,016 | 19,195 | C: 1, D: 2 |
| 8655427 | 8 of 180 s | 20 to 27 | 297,353 | 294 | 17,219 | 15,846 | None |
| f7f34c9 | 8 of 240 s | 40 to 47 | 390,169 | 379 | 18,872 | 16,224 | None |

The last two rows use the distribution of 1a72313, with `core` and `server` recompiled from the named commit; no other product module differs.
CI's 20 s configuration also passed 16 times of 16 on f7f34c9. Repeated violations were attributed by their check; not every one was read.

### Findings

None lost data or let two valid leases overlap.

| | Observation | Status |
|---|---|---|
| A | While replies between servers were held or reset, a dequeue returned 200 without messages, yet used an attempt. That could make a dead letter. | Fixed in 7abaadb |
| B | Under stale reads, a new dequeue returned token 112 with old state and `valid_for_ms` 0, although token 113 had completed 2 s before it started. | Fixed in 7abaadb. It occurred only once, so the later runs say little; `PrefetchTest` has the case |
| C | Leases expired in, or just after, a store outage of 2 s. None did with outages of 4 or 12 s. | **Open.** Documented as a limit. `outage_survival` stays strict, so a long run can report it |
| D | After every restore, retries of applied acks, nacks and extends got `FENCED`. The `no_loss` reports that were read were such acks. | Fixed in 8655427 |

The last two rounds missed C by chance. Eight directed runs of 60 s on f7f34c9 (115,745 calls) injected only store outages of 1.6 or 2 s, 4 to 6 s apart, by
editing the lists in `faults.py`. All eight failed `outage_survival`, and no other check: 110 grants ended within the promised 3 s, in 29 of 66 outages.
Six of them had more than the documented 1.5 s of validity left when the outage began, up to 3.65 s. The likely cause is that such an outage
ends before the servers detect it, so that it counts toward expiry and brings no grace period.

### Changed tests, from 7ed5091 to f7f34c9

| Change | Verdict |
|---|---|
| The simulation's `verifyRootsLoad` is gone | Stricter: the whole final audit now keeps the small memory budget |
| Small-memory seeds: 25% at 6 to 64 KiB, from 10% at 24 to 128 KiB | Stricter. They skip the new `OutageRun`, so no seed checks resumption with little memory |
| `TransferLimitsTest` holds the store for 1 s | The timing changed, but the bounds and the 5,000 reads did not, and the hold makes the reads simultaneous. Accepted |
| `GrpcTest`'s call limit got a 4 GiB heap | Loosened in a9a3d14, restored in a22b7b2 |
| `MatchingStabilityTest`'s throughput bound fell from 7 to 5 | Loosened in cd31051, restored for the existing case in f7f34c9 |
| The new case in `MemoryTest` allows 75%, from 70% | Follows the product's larger share; it still requires that another queue is served |
| `CliJobsTest` passes `--resume-timeout 0` with SIGSTOP | Keeps the earlier assertions; suspension has its own tests |
| `UpgradeTest` lost its feature level case | Replaced by `FeatureLevelTest` |
| `LargeSegmentTest`, `StoredBucketTest`, the checker | Stricter; the checker has no new exemption |
| `CongestionControlTest`, `MembershipTest`, `SuddenLoadTest` | The same assertions |
| `FairSchedulingTest`, `ResumptionTest` | Unchanged |
| Planted bugs | Follow refactorings, with the same defects. A directed test replaced the new `outage-keeps-expiries`. They were read, not run |

### Not covered

gRPC, the libraries and the CLI's workers, including suspension; TLS and authentication; upgrades; a restore into another layout; `recover` and
rollback; overload and full memory; growth that load alone triggers; more than three servers or four shards; a real store. The load is about 200 calls
a second. `unseen_attempts` is weak on queues where many dequeues time out.

## A fourth check: pipelines, single messages and keys

A model that wrote none of the product listed the promises added since afeb95f, and wrote their checks from the documents and `wayline.proto`. It then read
product code to explain the findings, and wrote the fixes of D, E and H to L, which no other model has reviewed.

### Method

[The audit](../../testing/audit/README.md) has 18 more checks and 34 more pairs of forged histories. Each short pipeline combines a group, unique IDs, priorities and edits
on a queue with random settings, because the features share their code paths. The load now sends `first_attempt`, without which no `next` overlaps its completion.

| Servers | Runs | Calls | Faults | Runs with a finding |
|---|---|--:|--:|---|
| Before 1fc4b9d | 10 of 50 to 150 s, seeds 1 to 10 | 267,921 | 205 | A: 7 |
| 2a61827 | 8 of 100 to 120 s, seeds 20 to 23 and 30 to 33 | 213,757 | 166 | M: 1 |
| 771e27c | 4 of 100 to 120 s in `packed`, seeds 30 to 33 | 140,159 | 90 | None |
| b59b27c | 6 of 80 to 120 s, seeds 40 to 45 | 173,001 | 131 | None |

The runs cover both layouts with wrong wall clocks, with MinIO and TLS, with brief outages or pauses, and, except in the last row, with a restore. The last three rows had heaps of 1 GiB.
Five more runs were stopped before their checks, for lack of memory or because the code had changed. The last two rows do not show that M is gone.

**The random faults found two defects, and directed calls the other eleven.** Those went to one server with a heap of 256 MiB, on the simulator's `s3-express` profile
without faults unless stated. Each case ran in `objects`, once before its fix and its fix has a regression test. E to K passed again on 771e27c.

### Findings

| | Observation | Status |
|---|---|---|
| A | A retried dequeue returned another receipt for the same delivery, since the receipt had a hint that each reply computed anew. The audit reported that as a token granted twice. | Fixed in 1fc4b9d |
| B | **Lost data.** The manual's example put a retention before its exemption. The exempt key was removed between the two commands. | Fixed in a501d7f |
| C | A task that was queued, or waited for its retry, was delivered without a state after its key had expired. | **Open.** Documented |
| D | An HTTP redrive with `"message_ids": []` or `null` redrove every dead letter. | Fixed in 5118a0d. Raw gRPC, and the CLI without IDs, still redrive all |
| E | **Out of memory.** 300 concurrent listings of messages with 32 attributes, or 600 of messages of 1 MiB. | Fixed in b82a45f |
| F | **Out of memory, and again after a restart.** 36 groups with 8 MiB of follow-ups were closed together. | Fixed in 5cc317d |
| G | **Out of memory.** Groups with follow-ups to 10,000 queues. | Fixed in 668d27c |
| H | **Out of memory.** Delayed tasks with keys of 1,000 bytes in 20 ordered queues. A lock took 4.8 KB of heap, and was counted as 2.2 KB. | Fixed in a39fc34 |
| I | **Out of memory.** 100 concurrent retries of one dequeue of messages with 32 attributes, after a restart. | Fixed in f4f1a3c |
| J | **Out of memory.** Eight completions with 8 MiB of follow-ups, while the store dropped the writes of their 64 queues. | Fixed in f8bef8c. Then all 304 follow-ups of 38 completions arrived |
| K | **Out of memory.** 21 completions with follow-ups to 10,000 queues. | Fixed in 2a61827 |
| L | `enqueue-batch` failed for 10,000 messages with seven attributes, at an undocumented limit of 200,000 values. | Fixed in f1de6a0 |
| M | A completion got `FENCED` after 10 s of held replies between servers, yet its `next` had used an attempt of the next task. The likely cause, not reproduced: the visibility of 1 s ended under another owner before the withdrawal. | **Open.** Documented as a limit. `unseen_attempts` stays strict, so a run can report it |

E and I have one cause: memory was checked before an asynchronous read, and counted after it. A listing now reserves its worst case, so a heap of 256 MiB serves
one page of 1,000 at a time. K's fix departs from the rule that completions always get through, but only on a full server and above 100 destinations. The effect of these
fixes on the peak's speed was not measured in this check.

Bearer tokens' prefixes held for groups, policies, listings and reused page tokens. The server also survived 3,000 waiting reads, 600 concurrent key listings, histories of 100 versions,
12,761 open groups, and batches of 10,000 unique IDs in 100 groups.

**Intended behavior that the manual lacked**, and now has:

- The refusal of a `first_attempt` is not recorded, so its replay can succeed. The load no longer replays such a refusal.
- An ordered queue lists a task as `normal`, and likewise a plain message that is stored with tasks. My first two guesses at that rule were wrong, and failed the first ten runs. `attributes` now skips priorities there.
- `ConfigureQueue` resets an omitted `ordered_by_key`.

### Changed tests since afeb95f

| Change | Verdict |
|---|---|
| `PrefetchTest` allows a `valid_for_ms` of 1 ms less, and pauses between the calls of its setup | Accepted. The server has always rounded down by 1 ms, which is the safe direction, and the cases are the same |
| `CorruptionTest` damages a root's metadata in place of its inline value | As strict; the inline value has a new case |
| `StoredBucketTest` lets one write of a format 1 catalog through | As strict: that write only fences |
| `ServerFaultsTest`'s clock jump; larger jumps in the simulation | Stricter |
| `OutageRun` draws half of its outages below 3 s, and TTLs from 500 ms | Stricter at the short end, and now runs with little memory. Long outages are a third rarer |
| `verifyRefusedNext` became `NextAudit`; `MoveAudit` also lists and deletes | Stricter |
| The checker excuses an undelivered message with a unique ID, and a group's follow-up | `PipelineChecker` checks both instead, except for a unique message in a group and a follow-up into a group. The audit checks the first |
| The checker excuses an absent state | Only under a retention that has passed |
| `Format1Downgrade` skips roots with history or expired keys | Necessary. Such seeds convert fewer roots |
| Deadlines are not checked under a CPU model | Weaker for the performance model only; no seed has one |
| `speculation-not-held` removes two defences | A weaker mutant: either defence alone can now break unnoticed by this patch |
| `SuspendingJob` dequeues again after an empty retry | As strict: only the setup changed, and it now requires attempt 1 |
| Nine other planted bugs | Follow refactorings. Each was caught by seed 39 |
| `JobCycleModelTest`, `ArchitectureTest`, `CongestionControlTest`, `WorkerConformanceTest` | Stricter |

### Not covered

gRPC and the libraries under faults; upgrades; separate machines and power loss; chained groups and changes of settings under faults; the end of `unique_for_ms` and of a group's
14 days; pauses under 1.5 s; the memory cases on several servers.
