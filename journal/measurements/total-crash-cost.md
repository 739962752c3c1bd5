# What the fixes of 0.4.0 cost after a total crash

- Date: 2027-01-09
- Summary: Recovery from a crash of all servers, in 0.4.0 against 0.3.0.

## Problem

One run of `total-crash.json` in `packed` (bba749d9) had a `recovery_ms` of 63,300, 28,300 and `null`, and one of `store-outage.json` was unhealthy for 12.7 s after the outage. A model looked for a stall.

`recovery_ms` ends when, for 2 s, at most one call in 300 has been open for 1 s. The crashes are 35 s apart. If a recovery has not ended by the next crash, its figure runs on to the end of the next recovery:
63.3 s is 35 + 28.3 s. `null` means that the run ended first. So those recoveries took over 33 s, 28.3 s and over 33 s.

## Measurements

**That run did not repeat.** Three runs of each release alternated on an idle machine of 32 cores; [the figures of earlier releases](earlier-releases.md#faults) have the method.

| Recoveries, s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.3.0 | 14.8, 13.7, 14.2 | 14.6, 12.6, 13.3 | 13.7, 13.5, 12.0 |
| bba749d9 | 15.8, 16.8, 18.0 | 18.0, 17.1, 14.1 | 15.8, 17.3, 14.3 |

The first cycles end about 1 s later, and a cycle takes 12% more CPU time. Both releases use all 12 cores while they catch up, and both reach 14,000 cycles/s. Neither has a second without progress once it serves.

**With too little CPU time, 0.4.0 degrades further.** Two runs of each had a quarter of the load and 2 cores a server, on a machine with about twice as many runnable threads as cores. The servers got under half of their cores, and neither release recovered between the crashes.
The other load varied, and bba749d9 got less CPU time, so the ratio is uncertain. No run had a violation.

| | Cycles/s of 2,000 | Renewals' p99, s, in the second run | Interrupted jobs |
|---|---|--:|---|
| 0.3.0 | 837, 1,109 | 11.2 | 0, 0 |
| bba749d9 | 197, 382 | 13.8 | 23, 35 |

Its slowest renewals took longer than the TTL of 15 s, which probably explains the interrupted jobs. Samples of its event loops showed no dominant method; the largest new one computes digests, with 3%.

**An outage adds no long wait.** `JobCycleModel` ran 4,000 cycles/s in `packed` with a store outage of 25 s. In 0.3.0, completions resume in the first second after its end, and in bba749d9 in the second one.
From the third second, both have a completion p99 under 450 ms. The model has no compilation or garbage collection, and the 12.7 s were not measured again on real servers.

## Decision

No product code changed: no stall was found, and the cost is about 3 s of a recovery. A slower host is the likeliest cause of the first run, since [a cold start](../decisions/cold-start.md) has no CPU time in reserve, but that was not shown.

At 404517ef, on the machine of the first run, the recoveries took 24.6, 25.1 and 25.1 s in `packed`, with 27 lapsed leases. `store-outage.json` was unhealthy for 10.8 s in `objects`. Neither run had a violation or an interrupted job.
