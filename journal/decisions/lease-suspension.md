# Suspending a lease in the clients

- Date: 2027-01-08
- Summary: A client suspends a lease that lapses without a refusal, and loses it only once user code may have seen the lapse.

## Problem

A store outage of 20 s killed 16 of 30 long `wayline work` jobs, and a total crash at the peak cost 5,000 to 19,000 leases. The
servers still had those leases. Only the clients' clocks had ended them, and the clients treated every lapse as final.

## Options

| Option | Result |
|---|---|
| Longer TTLs | Not built: a crashed worker's key is then blocked for as long as the longest outage |
| No expiry in a server's first 30 s | Tried earlier: nobody is fenced, but leases still lapse in the clients |
| Let the job run on, and fence its writes | Not built: it breaks P1 for effects in other systems |
| Let `isValid` become true again | Not built: `while (task.isValid()) { ... }` would end early, and the worker would complete half a job |
| Suspend, unless the holder may have seen the lapse | Chosen |

## What counts as seeing the lapse

A false `isValid`, a loss callback, a wait for the loss and a failed call are direct. Reading the remaining time is indirect: the holder
can set its own timer, so the next lapse is final unless a renewal comes first. The CLI reads that time every 50 ms, so with that rule it could
never have suspended. It has `peekRemainingTime`, whose contract is that the reader pauses the job and never abandons it.

A Java worker interrupts its handler at the lapse, and released handlers rely on that, so suspension is `allowSuspension`. Once the handler has
returned nothing can see the lapse, so every worker's completion outlasts an outage. Python never interrupted a handler, so it suspends by default.

## Retrying for five minutes

Both libraries stopped retrying an unknown outcome well inside the deduplication window (240 s and 150 s). A generated ID needs no such limit:
`Deduplicator` answers `OUTCOME_UNKNOWN` for an ID below its horizon, instead of applying or refusing it. So resumable calls have only their deadline.

A dequeue is resumable only once an attempt is unknown. Otherwise it has no delivery to save, and its caller gets the error after the usual timeout. A release or a
nack does not wait for the resumption, so that a worker can stop during an outage. After a local loss it is retried in the background, because it refunds the attempt.

Three timers were too slow for the 3 s that servers allow after an outage. Java reconnected after up to 2 s, now 1 s. Python's renewals backed off up to 2 s, now 0.5 s.
After a failed renewal call both waited for a fraction of the TTL, 20 minutes in Java with a TTL of an hour; they now wait at most 1 s.

## Stopping a command

The watchdog sends SIGSTOP where it sent SIGKILL. The CLI never sends SIGCONT: it could be paused between its check and the signal, and nothing would stop the command again.
The watchdog scans `/proc` first, and checks its deadline between the scan and the signal.

The kernel sends SIGHUP and SIGCONT to a stopped group when its parent's exit orphans it, so killing the leader first lets a child such as `timeout` run without a lease. There were four such kills:

| Kill | Fix |
|---|---|
| The watchdog's | Sorts the groups by their depth in the process tree |
| `SessionKiller.close` | Keeps the groups newest first |
| The pipes that fire when the CLI is killed | Each end of a pipe has its own owner, so the lower and the higher descriptors get opposite orders. Children then come first whether the kernel releases descriptors upward or downward |
| `Process.destroyForcibly` of the leader, in a `finally` block | Missed in the first version. `GuardedCommandTest` found it: the stopped child logged a signal |

Within one 200 ms scan, "newest first" follows the process tree. With the order of the pipes reversed, `CliJobsTest` still passed, presumably because the kernel
closes all of them before the leader can exit; `SessionKillerTest` releases one at a time.

## A bug on the way

Python gave a task's first expiry in `time.monotonic` to a renewer that reads `CLOCK_BOOTTIME`. On a machine that had ever been suspended, every task
looked late and cost an extra renewal. A test that advanced the clock before a dequeue found it.

## Result

`JobSurvivalTest`: CLI, Java, Python and asyncio workers with 8 jobs each, a visibility of 10 s, `max_attempts=1`, three servers and the S3 Standard profile. Every job started once and
completed, in both layouts, in one run of each cell. The HAProxy runs replaced the test's `LoadBalancer` by hand, because conda-forge has no HAProxy.

| Faults | nginx 1.31 | HAProxy 2.6 |
|---|---|---|
| Each server frozen for 12 s, then a rolling restart | Passed | Passed |
| A total crash for 20 s, then a store outage of 30 s | Passed | Passed |
| A store outage of 180 s | Passed | Not run |
