# An independent check of the log, shard changes and schedules

- Date: 2027-01-10
- Summary: Schedules lost tasks and follow-ups in `packed`, and the Python worker's child processes had four faults. The audit found no violation across logs and shard changes.

The tester is a model that wrote none of the code. It ran unchanged processes of the commit "fixup! Let the young generation shrink when the heap fills" (554333ee), on the simulated store.

## Finds

| Trigger | Result | Control that passed |
|---|---|---|
| A schedule in `packed`, without any fault. The catalog and shard 0 had the same relay mark, so a destination dropped the lower numbers as duplicates | 56 of 80 backfilled tasks arrived, and 98 of 128 follow-ups of ordinary completions | `objects`; `packed` without schedules |
| With `isolation="process"`, a handler forks, and the fork returns | The task completed without its checkpoint, and each later one with the previous task's. After `sys.exit(0)` in the fork, the task failed | `isolation="thread"` |
| Ctrl-Z on that worker | Its handler ran on while the next attempt held the key | The same |
| SIGTERM to all its processes | The attempt failed, in spite of `grace_period` | The same |
| A thread of its handler is in `wait_for_loss` | The task did not complete in the 10 s of the test | The same |
| The weekdays `SUN-THU` | Refused | `MON-SUN` |

All six have fixes. With them, the scripts for the first five passed; `SUN-THU` was not tried again. A 55 s repeat of the load below, with two kills, had all of its 732 occurrences once, and no violation in the bench.

A subprocess in its own session outlives a Python worker that gets SIGKILL, with either isolation, and ran during the next attempt.

## Under load

Three servers of 1 GiB in `packed` carried the audit, `wayline bench` at 300 cycles/s, and a check of pauses, group redrives, attempt records, long leases, listings and schedules.
Servers were killed, paused, and cut off from peers or the store, starting 1 to 3 s after a change of the shard count began.

| Shards | Faults | Log entries | Fences | Audit: calls, violations | Bench: violations | Wrong occurrences |
|---|---|---|---|---|---|---|
| 2 to 16 | 9 | 13,234 | 35 | 30,623, 0 | 0 | 1,091 of 1,464 |
| 8 to 16 to 8 | 6 | 12,777 | 23 | 51,342, 0 | 3 lost follow-ups | 1,816 of 2,448 |
| 2 to 16 | 6 | 13,545 | 32 | 32,429, 0 | 0 | No schedules |

The three lost follow-ups were those of one completion before any fault or shard change. That fits the shared mark, but was not traced. The 240 pauses and 100 redrives had no violation.

These also passed: 74 cron expressions against a separate implementation; a backfill across both changes of the clocks; redrives followed by purges, deletions and cancels; 16 unusual JSON bodies;
a pause, attempt records and redrives across a restore into another layout; a cancel at renewal; and a `Worker` with three queues, failing handlers and killed servers.

## With the manual

With the CLI, the tester scheduled a run, found its poison task, paused its queue, redrove it and got the right report, during 14 kills of servers. It had read some of the code by then. The manual fell short here:

- `queue pause` gets `NOT_FOUND` before a schedule's first occurrence has created the queue. No page says that the queue must exist.
- The stored error of `wayline work` is only `exit status 3`. The cause is in the worker's log, and `runs.md` does not say so.
- `schedules.md` has no example that starts a group from an occurrence.
- `schedule put` prints milliseconds since the epoch, and `schedule list` prints UTC beside the schedule's time zone.

## Not covered

Shared limits, which had not landed; both handler testers and the Java worker's changes, which were only read; TLS and bearer tokens; wall-clock jumps; real stores; the upgrade from 0.4.0 and its libraries;
`recover`; a partition between only two servers; and the loops' tick at high load.
