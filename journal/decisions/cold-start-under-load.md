# The compilers after a start under load

- Date: 2027-01-10
- Summary: The recorded cache came from a process that never ran a job, and two optimizing threads slowed a cold server more than they helped it.

## Problem

One total crash at the peak, on three servers of 4 cores. Each thread's CPU time came from `/proc`, and the unhealthy calls were counted by operation.

| Second after the kill | What happened in `objects` | Cores of 12: compilers, the rest |
|--:|---|---|
| 0 to 1 | The fault | |
| 1 to 2.2 | The JVMs start and touch their heaps | 1, 1 |
| 2.2 to 4.6 | The format, the store probe, and the wait in which running servers would report a rollback | 3.3, 3 |
| 4.6 to 5.7 | The servers admit each other | 4.2, 6 |
| 5.7 to 8 | Roots load, and renewals go first. No cycle ends | 3.8, 7 |
| 8 to 24 | 64,000 enqueues are overdue, and 8,000 more arrive each second. Only they are still unhealthy after second 12, apart from a few waves of completions | 3.6, 8 |

The compilers took 75 CPU seconds, and the loops ran profiling code on what was left.

## The cache had no load in it

The bench kills and starts every server before its audit, and the cache was written when the bench closed its cluster. So it described a process that had only read a few keys.
I do not know since when; [the earlier comparisons](cold-start.md) of caches and flags may have had this defect.

The server now writes its cache before that restart. The training also has a pause, an outage, a kill and a burst, and the recorded process runs [the warm-up](warm-up.md) in the other layout, which adds HTTP.

| One run each, 32 cores | Old cache | Trained in `packed` | Trained in `objects` |
|---|--:|--:|--:|
| Total crash in `objects`: cycles/s of 30 s | 5,872 | 5,549 | 6,262 |
| The survivors' compilers after a kill of the fleet in `packed`, CPU s | 11 in 10 s, [earlier](fleet-failover.md) | 4.6 in 10 s | |

**The right cache alone did not shorten a total crash,** which I had expected. Profiles save no compilation. They do save the second one at a takeover, though the two figures are of different commits.

## Flags

One server of 4 cores at a third of the peak in `packed`, with the new cache, on cores of its own on a busy machine. One run had eight crashes, and each restart got other flags.
About 53,000 cycles were offered in the 20 s after a crash.

| Flags | Thousands of cycles in those 20 s | First cycles, s |
|---|---|--:|
| None: one C1 thread and two of C2 | 45.2, 41.7, 33.9 | 7 to 8 |
| `AOTCompileEagerly` | 31.4 | 9 |
| No profiles from the cache | 43.7 | 8 |
| No uncommon traps | 28.0 | 8 |
| Less inlining | 36.3 | 8 |
| The compilers at nice 5 | 24.7 | 8 |
| `Tier3DelayOn=1` | 32.3 | 9 |
| One C2 thread | 53.9, 51.5, 45.3 | 5 to 7 |
| That, without profiles | 48.9 | 6 |
| **One C2 thread and `Tier3DelayOn=1`** | 54.5 | 5 |
| C1 only | 49.6, 54.1 | 5 |

C1 alone caught up first, but [costs 45% more CPU time](cold-start.md) for ever. With one C2 thread its queue stays long, so methods wait in C1's code without profiling.

## Result

One crash of three servers at the peak in `packed`, on 32 cores, one run each. Other changes had meanwhile made a cycle about a quarter cheaper, so this is not the flags' own gain.

| | Default flags, 3% steal time | Chosen flags |
|---|--:|--:|
| Recovery, s; the limit is 12 | Over 27 | 16.1 |
| Cycles/s of the 30 s | 6,166 | 7,963 |
| Lapsed leases | 62 | 0 |
| Offered rate regained, s | 17 | 8 |

**The limit is still missed.** Completions are healthy after 10 s. The rest is the enqueues of the first 8 s, which admission lets in about as fast as tasks complete.
Letting them go first would undo [the goodput under overload](goodput-under-overload.md). The start itself takes 5.7 s, in which no call is served.

One C2 thread needs about 30 s, so [a warm-up](warm-up.md) now always runs for its whole 15 s, and a joining server compiles for 10 s more. A rolling restart of the fleet in `packed` still had a wait p99 of 0.76 s, in one run that covered two restarts.
Servers of more than 4 cores were not measured.
