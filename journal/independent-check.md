# An independent check of the promises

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
