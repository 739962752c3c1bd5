# A total crash, second by second

- Date: 2027-01-10
- Summary: Where the 17 s of a recovery go, and what did and did not shorten them.

All runs are in `packed`, on reserved cores of a machine that was busy with builds, so they are for diagnosis.

## The account

Three servers of 4 cores at the peak (5695fdbf), with a recovery of 17.3 s. The parts of the start come from later runs of one server.

| From the kill, s | What happens |
|---|---|
| 0 to 2.5 | The workload keeps the servers down for 1 s. Exits, the JVM and touching the heap take the rest; once, that took 4 s longer |
| To 3.7 | The format, 0.25 s; the store probe, 0.5 s; the routing check, 0.3 s by its sequence of requests |
| To 4.9 | The rollback guard waits 1 s for the alarm of a server that may still be running |
| To 6.2 | Registration and admission of the peers, in ticks of 200 ms. One server alone takes 0.4 s |
| To 8 | Roots load in uncompiled code, on all 12 cores. No cycle ends |
| To 12.5 | 900 cycles/s rise to 8,800. The servers use 11 cores, or 2.7 ms a cycle against 0.7 when warm |
| To 17.3 | 10,000 to 14,000 cycles/s, still on 11 cores, until the calls that arrived during the outage are served |

So 6 s are waiting, and 11 s are a lack of CPU time, with no idle core. A warm-up could not use the waiting: the compilers already take 5 to 10 of the 12 cores then, and its own start takes 2.5 s.

## Trials

One server of 4 cores at a third of the peak, two crashes in each run:

| Change | Recoveries, s |
|---|---|
| The routing check reads concurrently, in 0.06 to 0.2 s | 13.1, 14.0 |
| That, with a cache that was recorded in `packed` and after a crash under load | 11.8, 21.8 |

The second cache changed the cycles of the first four seconds of service from 7,500 to 9,000 in one pair, which is within the noise, so the training is unchanged.
The 21.8 s include the slow start of the JVM, and 5 s at the end in which the server used 60% of its CPU time while producers still waited and retried. The likely cause is the delay that a refused enqueue is told to wait,
which comes from the rate of the cold server.

Not tried: running the probe during the guard's wait, which needs the probe's result about tags (0.5 s), and advancing the registration on events instead of ticks (about 0.4 s).
