# The critical path of a total crash

- Date: 2027-01-10
- Summary: Servers serve 4.5 s after the kill, and are then short of CPU time. The safe cuts of the waiting are worth 0.15 s, so `objects` still misses the limit of 12 s, and `packed` is near it.

The question: which part of a recovery is waiting, and which is CPU time? `total-crash.json` ran once in each layout on a virtual machine of 32 cores, with the ahead-of-time cache, a profiler, a log line after each step of the start,
one crash, and 3% of the keys preloaded. `objects` recovered after 21.1 s (1.8% of steal time), and `packed` after 12.5 s (5.6%).

## The start

| Step | Seconds, over the six servers | Bound by |
|---|---|---|
| The fault, and the start of the JVM | About 1.1, and 0.7 to 0.8 | |
| The format | 0.08 to 0.12 | One read |
| The store probe | 0.52 to 0.59 | About seven requests in a row |
| The routing check | 0.11 to 0.23 | Two reads in a row, and the slowest of twelve in each |
| The server is created, and reads the format again | 0.07 to 0.13 | |
| The wait for a rollback's alarm, and its confirmation | 1.1 to 1.25 | A timer of 1 s |
| Registration and handshakes | 0.41 to 0.81 | Ticks of 200 ms |

## After it

| From the kill, s | `objects` | `packed` |
|---|---|---|
| 4.5 to 7 | Roots load, and leases are renewed. Hardly a cycle ends | The same. The loops are mostly idle for the first 0.5 s, while logs are read |
| 7 to 11 | 3,000 to 5,400 cycles/s | 5,200 to 8,800 cycles/s |
| 11 to 16 | 3,000 to 9,000 cycles/s | 10,700 to 13,500 cycles/s, the workers' maximum |
| 16 to 21 | 8,700 to 12,000 cycles/s | |

The servers use 10 to 12 of their 12 cores from second 5: until second 11 in `packed`, and to the end of the run in `objects`. The compilers take about 30% of that, and a quarter of the loops' samples are in the interpreter until second 9.
The loops' profile is as flat as when they are warm; the loads of roots take about 12% of the samples in the first 2 s of service.

Two kinds of work are specific to these seconds. Clients retry 10,000 to 25,000 calls a second until second 11, and do not route a retry, so the servers forward 10,000 to 20,000 commands a second, against about 2,000 later.

## Trials

| Change | Result | Verdict |
|---|---|---|
| The routing objects are read during the probe | Removes that step's two rounds from the path. Not timed apart from the table above | Kept. Its writes still follow the probe, because an unsafe store could replace an endpoint's ID |
| A handshake continues as soon as a process is admitted | On the virtual clock, 60 seeds: all three are ready after 1.78 s against 1.90 (median), but 0.1 s apart against 0 | Rejected |
| That, and a server serves as soon as it reaches all peers ("Finish a starting server's handshakes without waiting for ticks", reverted) | 1.69 s, and 0.18 s apart | Rejected: the first server owns every root meanwhile, and loads them |

### A cache that is trained on `objects`

The question: does the training's layout matter? Two builds that differed only in it ran at the same time, on 16 cores each, with three servers of 3 cores, 4,800 cycles/s and two crashes.
They then swapped their cores, and recorded their caches again. Steal time was 2% in `objects` and 0.5% in `packed`.

| Recoveries, s | Trained on `packed` (kept) | Trained on `objects` |
|---|---|---|
| `objects` | 14.1, 20.3; 16.4, 15.8 | 12.3, 18.5; 22.9, 13.3 |
| `packed` | 12.5, 12.1; 9.7, 11.7 | 9.0, 10.7; 9.8, 10.4 |

The first round favored `objects` in all four crashes, and the second did not repeat that. The means in `objects` are equal, and no run had a violation or lost a lease.

### Not tried

- **The probe or the registration during the wait for an alarm,** worth 0.5 s each. The first writes markers and the format to a store that is not proved safe. The second writes the member list of a bucket that may be under recovery.
- **A warm-up during the start's 2.4 s,** in which the servers leave about a third of the CPU time idle. Its private servers need as long for their own start.
- **A shorter warm-up for one restarted server.** The optimizing compiler still took a whole core 25 s after the crash, so 15 s are already too few.
