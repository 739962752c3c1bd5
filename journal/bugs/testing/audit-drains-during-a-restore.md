# The audit reported undelivered messages after a long restore

- Date: 2027-01-10
- Summary: The load's drain started while the servers were stopped for a restore, and gave up. It now starts when the faults have ended.

[One run on Azurite](../../measurements/real-stores.md) had left six messages undelivered, after 88 s without a successful call. A model repeated it with `packed`, seed 1 and a launcher that prolongs the restore.

| Run | No successful call | Result |
|---|---|---|
| `--seconds 120` | 161 s, beyond the load's end | 7 violations: two undelivered messages, a group that never ended, and four more |
| `--seconds 240` | 118 s, within the load | 3 violations: an undelivered message, a queue that did not drain, and a held key |
| `--seconds 75`, with the fix below | 115 s, until a minute after those 75 s | 38,423 calls, no violation |

**Cause.** In both failed runs the load had stopped asking. For each affected queue and key, apart from the pipeline's, its last attempt precedes the servers' return: a call gives up after 120 s, and its worker then abandons the queue.
The pipeline's drain counts its 90 s from the end of `--seconds`, which a restore can outlast, so it gave up 2 s after their return, while its two tasks still waited behind held keys. The first run's history is gone, but its report has the same shape.

**Fix.** `run local` lets the load drain only once the restore and the faults have ended (`--until-eof`). No check, timeout or seed has changed.
An outage of about 120 s still makes calls give up, which fails the run. That can report a false violation, but hides none.
