# Schedules

- Date: 2027-01-10
- Summary: The catalog stores each schedule, and sends its tasks through the outbox that groups use, in the commit that advances it.

## Problem

A user's scheduler was a task that enqueued itself with a delay. Deleting that task, or its becoming a dead letter, ended every later night. The rejected options were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How is an occurrence enqueued once? | One commit advances the schedule and fills the outbox, whose numbered relays are already exactly once | An enqueue with a unique ID and then an advance: the ID expires, so a long outage could repeat it |
| What about missed occurrences? | All are enqueued, 16 a second for each schedule | A setting for "only the newest": a handler can skip a task, but cannot recover a dropped one |
| What about overlap? | The tasks share a key | A setting to skip an occurrence while another runs: it would break "exactly once" |
| Who handles daylight saving time? | `Occurrences`. cron-utils only matches local times, in UTC | The library's own handling: its rules are not documented, and so could not be promised |

**My first version lost data.** A destination's high-water mark was keyed by the source's digest and index, which the catalog shares with shard 0, and in `packed` the catalog had never relayed before. Whichever had the lower numbers was dropped as a duplicate.
My tests had schedules alone, and the random seeds have none that fire; a tester (a model) found it on real processes.

`core` had no access to `java.time`, so that it could read no clock. One class may now use it, and the architecture test forbids `now` and the system's zone.
