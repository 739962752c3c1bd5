# The final independent check of 0.5.0

- Date: 2027-01-10
- Summary: One find, now fixed: a limit that changed from a rate to a concurrency missed the deliveries in flight. No data was lost under faults, in upgrades, or while the shard count rose and fell.

Two testers, both models that wrote none of the code, ran unchanged processes on the simulated store. The second checked the commit "Update the journal's index" (49c2e6e4), and read the changes since 27bebc01.
It follows [the earlier check](independent-check-0-5.md). The machine had 32 cores and a load of 80 to 350, so no figure here is a speed. Each row is one run, unless it counts trials.

## The find

A queue has five deliveries in flight under a rate. It drops the limit, the limit becomes `max_concurrent=5`, and the queue names it again, as the manual says to. Five more messages are then delivered, so ten are in flight.

| Trial | Store latency | `packed` | `objects` |
|---|---|---|---|
| The three calls without a gap | None | 4 of 10 exceed the limit | 5 of 10 |
| Control: 3 s before the last call | Both | 0 of 20 | 0 of 20 |
| Control: the limit is a concurrency from the start | Both | 0 of 40 | 0 of 40 |
| Control: the three calls without a gap | S3 Standard's | 0 of 10 | 0 of 10 |

The cause was read, not traced. `SharedQuotas` looks at a partition's usage every 50 ms, and reports only a change. If all three calls fall between two ticks, it never sees the queue without the limit.
The catalog has forgotten a partition that holds none of a rate's tokens, so it asks for no report either.

The first tester's single trial of this sequence had passed. The second's failed once, and then passed three times. Only many concurrent trials at different phases of the tick repeated it.

With the fix, "Report a partition's usage of limits after each change of its queue" (f33b8d91), none of 60 such trials or 180 controls exceeded the limit. The checks of limits passed again, and so did an audit with `--controls` and clock jumps in each layout:
11,726 calls and 21 faults in `packed`, and 17,983 calls and 16 faults in `objects`. Nothing else ran on that commit.

## The promises

| Promise | Checked by |
|---|---|
| P1: one holder, rising tokens, fencing, no lease shortened by a fault | The audit; the libraries' counters |
| P2 to P6: fresh and intact state, no lost message, idempotent retries, no guesses, atomic tasks | The audit; the libraries' chains, except P5 |
| P7: bounded servers | Only the scripts of earlier bugs, and that no server exited |
| P8 to P11: groups, unique IDs, order, listings and expiry | The audit |
| P12, shared limits, pauses and cancels | The audit with `--controls`; the checks of limits |
| A rollback raises the alarm, and numbers only rise after `recover` or `restore` | The libraries |
| 0.4.0 rolls with its libraries, and servers can go back below feature level 4 | The libraries; `testing/check-upgrade rolling` |
| Tokens, rights, TLS and mutual TLS | The checks of credentials; every run of the libraries |
| The README's job runs from each installation | An archive, a wheel and a git URL, with the source deleted |

## The audit

All runs had `--controls`. With clock jumps, the servers' wall clocks were wrong by up to a year.

| Layout | Setting | Calls | Faults | Violations |
|---|---|---|---|---|
| `packed` | Three endpoints, clock jumps | 7,101 | 11 | 0 |
| `objects` | Three endpoints, clock jumps | 35,775 | 25 | 0 |
| `packed` | TLS, tokens, a backup and a restore | 19,774 | 11 | 0 |
| `packed` | A directory bucket, opaque tags, clock jumps | 32,144 | 25 | 0 |
| `objects` | TLS, tokens; starved of CPU time | Not counted | 12 | 940, see below |
| `objects` | The same seed, with more CPU time | 19,442 | 26 | 0 |

In the starved run, all of the tester's processes together had about 1.7 cores. It ended with two queues undrained, so it reported those and their 938 messages. A new server on a copy of its bucket delivered all 938, and no other check failed.

## Both libraries

Java workers over gRPC and Python workers over HTTP, with TLS and tokens, ran 600 chains of tasks. Each task increments its checkpoint, and enqueues its successor and an event. Twelve holders increment four counters under leases.
The store had stale reads, errors and writes of unknown outcome. No run had a violation.

| Layout | What happened | Deliveries of events | Writes of counters |
|---|---|---|---|
| `packed` | Two endpoints; kills of one and all servers and of an endpoint, a pause and a stop | 92,667 | 1,929 |
| `objects` | The same, with mutual TLS | 48,616 | 1,844 |
| `packed` | Mutual TLS; 2, 4, 8, 16 and then 8 shards. One server was killed inside each rising step, and all inside the falling one | 210,070 | 4,205 |
| `packed` | The rolling upgrade from 2999cb35 with its libraries, a doubling of the shards, two kills and a pause | 50,362 | 1,023 |
| `objects` | The same, without shards | 43,788 | 1,546 |
| `packed` | Two servers are upgraded, killed, and replaced by 0.4.0 | 68,393 | 1,379 |
| `packed` | A rollback by 15 s under load, and `recover` | 21,168 | 622 |
| `objects` | The same | 24,987 | 985 |
| `packed` | Two endpoints; `recover` without a rollback | 15,127 | 383 |
| `packed` | A kill of all servers, a backup, and a restore into `objects` | 28,767 | 958 |

The run with five shard counts also made 32,930 writes of up to 70 KB to 5,978 free keys. Each key had its last value at each visit and at the end, and was listed.
The count fell about 230 s after five of eight servers had left, although the rule waits for 120 s. That was not traced. On a calmer machine, at 41b178bd, it took 119 s, and that run passed too.

Under mutual TLS, a call without a certificate got 401, and one with a foreign certificate failed its handshake.

The first attempts at the `packed` upgrade and at the shard counts timed out before their first fault, on the same 1.7 cores as the starved audit.

## Other runs

| Run | Result |
|---|---|
| The 91 scripts that show earlier bugs, in each layout | 89 pass. The other two assert promises that 0.5.0 narrows, and their replacements pass |
| 54 checks of limits in `packed`, across a restart, `recover` and a restore into `objects` | Pass |
| 18 checks of credentials | Pass |
| The three installations | Pass |
| `testing/check-upgrade rolling` | It stopped after `objects` with status 3, because the machine delayed its generator. That run had no violation in 668,134 events, and 802 failed calls. Its command for `packed`, run alone, passed with 658,027 events and no failed call. Both reached feature level 4 |

## The first tester's runs

| Commit | Passed |
|---|---|
| 27bebc01 | The audit in both layouts. The libraries' upgrade in both layouts, and their rollback, `recover` and restore in `packed`. The checks of limits. The scripts of earlier bugs as above, but the slow upload only in `packed` |
| 1cc7e1ac | The libraries' rollback in `objects`, and the return to 0.4.0. The checks of credentials. `testing/check-upgrade rolling`. Their run with faults in `packed` reported only the errors that were planted in its record |
| b516f5eb | The audit with a restore, the libraries' upgrade in `packed`, the change of a limit's kind, and the three installations |

The five checks of `--controls` each rejected a falsified record, in both layouts. A rollback of one of two endpoints raised the alarm, and `recover` exited with 1 and listed three shards, as documented.

## Changed tests

The second tester read the changes to existing tests, checkers, planted bugs and the bench from 27bebc01 to f33b8d91. [The earlier review](review-of-changed-tests-0-5.md) has those before.

| Change | Verdict |
|---|---|
| `DelayedBacklogTest` | Weaker. Its one seed failed after a change of the commit log, and it became a median of seven, which then failed too. The old bound is now an expected failure and a known issue, beside one 2.5 times as high on every seed |
| `ResumptionTest`, added servers | The old case was wrong: roots moved at the deadline, and a move gives holders 3 s. The two new cases are as strict together, and one has half the limit |
| `WeightControllerTest` | Four rows wait 3 s instead of 1 s, because the faster rule was removed. A new row forbids a decrease after 2 s. The product is slower here on purpose |
| `EmptyDequeueChecks` | Stricter: a pause excuses a withheld message only until its resume |
| The audit's `check_empty_dequeues` | It excuses a flagged reply on any queue that ever had a limit or a pause. Only the new load has such queues |
| `key_move.py` | It follows the new protocol, with one more rule. It explores less in two ways: a stale load occupies one of the two owners, and two pages bound the whole run, not each attempt |
| Planted bugs | Three only moved, and four gained a directed test. `expiry-of-held-key` now removes two guards, so it no longer shows that each alone is tested |
| `test_nightly_example.py` | It looks for a second report of its own date, not in the whole queue, because the example now has a real schedule. As strict |
| `ServingSideTest`, `SharedLimitTest` | Stricter: six more lengths of an outage, and a store without latency |
| `OutageScenarioTest` | Unchanged, but CI now runs it alone. It still compares the cycles of two periods, so other load on the machine can fail it |
| The bench | A generator has at least four event loops, so a failover's figures are not comparable with earlier ones from two |
| The store's tests, `RunbookTest`, `ArrivalRacesTest`, `LoadBalancerTest`, `LoopCountRuleTest` | Renamed or adapted to new signatures. No case was dropped |
| The replacement for an empty dequeue from a stale owner | As strict: it enqueues through the side that serves, and polls both. Like the original, it accepts refusals |
| The replacement for an ID that is reused in another partition | It matches the narrowed promise, and also checks repeats and conflicts in each partition |

## Not covered

Speeds; 3,000 racers; values of 50 MB; real stores, Azure's emulator and `wayline prove`; separate machines; clock jumps together with TLS; and time zones and backfills.
The testers did not run the random seeds, the planted bugs or the older stored buckets to their end.
