# Pacing commits on a fast store

- Date: 2027-01-08
- Summary: A lagging loop spaces its commits on a fast store, so that each carries more calls.

## Problem

On `peer.json` a cycle has 2.3 KB of payload, and `packed` wrote 20 KB for it. A write took about a millisecond, so each root was rewritten for every two to four cycles.
Building and sending commits took 30% of the server, and the store took another third of the shared cores, 45% of that in MD5.
Commits grow by themselves only when the loop is saturated, and by then the p99 is lost.

## Options

One server and its durable store on 3 cores of an 8-core virtual machine, 500,000 keys, one run each. The speed of these machines varies by up to 40% between
runs, so trust the bytes more than the cores.

| Least time between a root's commits | Shards | Offered | Cycles/s | KB a cycle | Cores, server + store | Wait p50 / p99, ms |
|---|--:|--:|--:|--:|---|---|
| None | 64 | 6,000 | 5,980 | 20.2 | 1.96 + 0.93 | 70 / 484 |
| 100 ms, always | 64 | 6,000 | 6,006 | 11.8 | 1.72 + 0.62 | 103 / 277 |
| The same, flushing at 32 KiB | 64 | 6,000 | 6,006 | 15.0 | 1.72 + 0.72 | 106 / 956 |
| None | 64 | 8,400 | 7,642 | 17.0 | 1.97 + 0.97 | 221 / 3,244 |
| 100 ms, always | 64 | 8,400 | 8,398 | 11.2 | 1.93 + 0.71 | 106 / 298 |
| 200 ms, always | 64 | 8,400 | 8,404 | 10.1 | 1.76 + 0.61 | 204 / 455 |
| In proportion to the loop's lag | 64 | 8,400 | 8,217 | 16.6 | 1.94 + 0.80 | 54 / 897 |
| The same, also delaying responses (8204122) | 64 | 8,400 | 7,701 | 15.9 | 1.96 + 0.81 | 82 / 1,805 |
| None, on three machines | 24 | 8,400 | All | 22.2, 20.8, 14.5 | 2.72, 2.77, 2.94 | 15 / 106, 21 / 127, 244 / 1,027 |
| **Rises with the lag, and falls with spare CPU time; at most 50 ms** | 24 | 8,400 | All | 22.6, 12.0, 12.0 | 2.32, 2.40, 2.86 | 9 / 55, 53 / 148, 74 / 364 |

A fixed interval is the most efficient, but would make every call on an idle MinIO as slow as on S3. An interval that follows the lag oscillates: the lag ends at
about 90% load, and the small commits return. The chosen rule keeps its interval until the server uses less than half of its cores. On the first of the three
machines the loops never lagged, and it did not engage.

## Costs

- A saturated server adds up to 50 ms to a commit, for as long as it stays above half of its CPU time. A few clients in a closed loop lose throughput by that, until the
  load falls to a half. This was not measured.
- The commit that awaits the release of a contended key is not paced.

## No gain on S3 Standard

With writes of 60 ms, near the highest rate of a 2-core server, an interval of up to 120 ms cost 0.423 ms of CPU a cycle against 0.418, and 230 ms more wait. Hence the limit of 50 ms.
Holding responses for 30 ms saved 3% (0.484 → 0.470 ms, within the noise) and 6% of the TCP segments, for 25 ms more wait, and only for clients that share a connection. It was removed.
