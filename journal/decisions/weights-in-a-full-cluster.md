# Weights in a cluster without spare capacity

- Date: 2027-01-10
- Summary: Near saturation, healthy servers lowered their weights and halved the goodput. A decrease now needs 10 s of evidence while the peers could not take the roots.

## Problem

The first searches with overloads on the rebuilt code used three servers of one core. Admission kept the goodput; every lasting fall followed a change of [weight](weights-by-delay.md).

| Run | The server's log | Cycles/s before | After |
|---|---|--:|--:|
| `packed`, 10,000 TLS connections, draining three times the load | 0/8, at a delay of 255 ms against its peers' 20 | 6,300 | 2,100 to 3,600 for 15 s |
| The same, in a search | 5/8; later another server 7/8 and then 0/8 | 4,700 | 2,500 to 3,000 in both following trials, at 70 to 84% of the CPU time |
| `packed`, single enqueues, in a search | 7/8 and 4/8, on two servers within 2 s | 9,100 | Not separated from the probe's own failure |

The servers were identical. On one core, a compilation, a collection or a value of 50 MB takes half of a server's throughput for a second or two; which of them it was in each case is not known.
The peers' delay then ends at once, because their work waits for the slow server. So the comparison sees a slow server beside idle peers, which is the picture of a throttled one.
The moved roots and clients saturate the next server. Each relapse multiplies the backoff by four, so a third decrease lasts 5 minutes.

## Options

| Option | Result |
|---|---|
| Remember for 3 s that the peers had a saturated delay, at the full weight only | The first version. It covers the first row. In a search with it, the second and third rows happened: peers at 85% of their CPU time have a delay of 5 to 40 ms, and a server at 7/8 had no protection |
| Lower no weight while the server gets all its CPU time | Not built. A slower processor also gets all of it |
| A limit on each peer's CPU percentage | Not built. Eleven peers at 85% can take a server's roots, and two cannot |
| **The peers' idle time in sum, under half a server, or their saturation** | Chosen. After 5 s of that, up to 10 s of slowness lower no weight. A server with under half of its CPU time is being throttled, and waits 2.5 s |

The cost is that a fault in a full cluster is answered later, by those 10 or 2.5 s. A cluster with spare capacity is unchanged, as is a server at half its weight or less.

## Result

Three servers of one core, with the ahead-of-time cache, on a machine of 32 cores (AMD EPYC) that ran four such clusters side by side. One run each:

```sh no-run
./wayline bench --scale 0.33 --server-cores 1 --server-heap-mib 4000 --stores 2 --ramp 70 --warmup 95 --duration 20 \
  --overload 2,3 --layout LAYOUT --rate-factor FACTOR --workload WORKLOAD
```

The fleet is `peak.json --connections 10000 --secure --enqueue-batch 1000`, and the others are `peak-small.json`. HTTP had a warm-up of 65 s.

| Load | Layout | `FACTOR` | Reference, cycles/s | Its wait p99, s | Goodput at 2 times | At 3 times |
|---|---|--:|--:|--:|--:|--:|
| Fleet | `objects` | 1 | 2,850 | 3.6 | 1.12 | 1.03* |
| Fleet | `packed` | 1.7 | 4,497 | 0.6 | 0.96 | 1.01* |
| Single enqueues | `objects` | 1.8 | 4,559 | 2.1 | 0.99 | 0.96* |
| Single enqueues | `packed` | 3.75 | 9,779 | 1.8 | 1.10† | 1.25† |
| HTTP | `packed` | 2.8 | 7,667 | 13 | Not run | 1.02 |

\* From the timeline, because the run reached its time limit during the drain. Its interrupted jobs are unknown. † The generator was beyond its limits.

The six overloads that ended had no interrupted job and no lost lease. One weight fell in the five clusters, by an eighth; the four searches before had at least seven decreases, but also ran longer and at other rates.
So the gain is not an alternating comparison.

**These are not runs of the searches.** Four searches did not end within 620 s, so each reference is a fixed rate near their last trials. Four of the five were beyond the latency limits, so a search would choose a lower reference.
No run reached its history check. The excess enqueues fail in their clients: up to 396,000 in an overload of single enqueues, and 83 batches in the fleet.

## What remains

- After its one decrease, `objects` with single enqueues ended both drains at 3,600 cycles/s, with 83 to 92% of its CPU time in use. That is unexplained.
- A cold server of one core without the cache served about 170 cycles/s for its first minute under the fleet's connections. Its compiler was busy throughout; its loop was not profiled.
