# The feature level

- Date: 2027-01-08
- Summary: Where the bucket's feature level is stored, and how it rises during a rolling upgrade.

## Problem

Release 0.2.0 kept the level only in `members`. It takes an unknown field there for damage and writes the list again at level 1, and no rule
read the level. Release 0.3.0 stores new fields, and its upgrade has to roll.

## Options

| Where the level is | Result |
|---|---|
| `members` alone | One CAS orders the rise against a registration, but an old server lowers the level after damage or a deletion |
| A new object | 0.2.0 never reads it, so it would still start |
| `format` alone | 0.2.0 refuses its unknown field, but a running server never reads it again, and nothing orders the rise against a start |
| Decided in `members`, activated in `format` (chosen) | Has both properties |

Neither object stops a server that was paused: it resumes with cached roots and open connections. So each root carries its writer's level, which
0.2.0 refuses as an unknown field. Relying on its refusal of unknown rows was not enough, because it reads paged rows only on demand, and
would commit and sweep a root that it half understands.

A check of the peer's level before each forward would race with the rise, since views reach the loops as tasks. A forward at level 2 instead names
its receiver in a field that 0.2.0 does not know, so that it answers "not the receiver", which proves that nothing was applied.

The 20 s between the two objects are for an old server that reaches the store but not its peers. It exits at its next read of `members`,
before it can meet a new root and report it as corrupted.

## Checks with real 0.2.0 servers

`wayline bench --upgrade-from`, three servers, 200 cycles/s, half of the reads stale, a sweep every 3 s; one run in each layout.

| Run | Violations | Failed calls | Interrupted jobs |
|---|--:|--:|--:|
| Rolling upgrade, with the level rising under load | 0 | 0 | 0 |
| One old server paused for 175 s, and resumed after the activation | 0 | 0 | 0 |

The resumed server exited by itself. In `objects` it first logged two roots as unreadable, 0.6 s earlier. A client that calls it in that interval can get
`DATA_CORRUPTED` for intact data; no new release can change that.

`testing/check-upgrade` now repeats both. Its rolling upgrade on 9db75678 had no violation, failed call or interrupted job, in 657,000 events for each layout.

## Simulation

One seed in eight starts at level 1. At first the long pause of an old server ran under the usual faults, and in 600 seeds no such server
lived to resume. With the faults held back for the pause, 20 did. `root-level-ignored` is caught at seed 883.
