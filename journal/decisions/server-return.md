# A server's return

- Date: 2027-01-08
- Summary: A server that returns from an isolation takes its roots back in steps.

**Problem.** In six of six runs of `peak-failover.json`, the end of an isolation stalled calls for longer than its start: 3 to 6 s.

**Cause.** The returning server's log showed that it owned its full share 0.2 s after its first heartbeat, on one successful store write. So a third of all
roots moved at once, to cold caches. A loss moves the same roots to two servers. A restarted server never had the problem, because it rises in eighths.

| Option | Result |
|---|---|
| The peers tell a server that they have replaced it | Not built. It would also cover a server that keeps its store and loses only its peers, but needs a majority rule |
| Load a root before taking it | Built later, and removed; see [below](#loading-a-root-ahead) |
| **A server that knows that it was away starts again at a share of 0** | Chosen. It reuses the steps of a new server |

The absence must last 2 s. Servers notice the end of a shared store outage at different ticks, and the last one would otherwise stay out for 13 s
while the backlog needs it most.

An isolation of 15 s at an eighth of the peak, three servers of 2 cores on one 8-core machine, two runs each, not alternated. The later build also has
[the outage clock](outage-time.md), and differs in its queues.

| | `recovery_after_end_ms` | `unhealthy_after_end_ms` |
|---|---|---|
| `objects`, before | 3,100, 0 | 1,000, 300 |
| `objects`, after | 0, 0 | 1,200, 100 |
| `packed`, before | 2,100, 2,000 | 900, 800 |
| `packed`, after | 0, 0 | 400, 0 |

The stall at the return is gone. In `objects` the unhealthy time did not fall; it is now spread over the steps.

**A guess that the data did not support:** that each loop's congestion controller leaves the isolation at its minimum of 10 requests a second. The store's write rate fell by at
most a quarter, for one second.

**A slow store link under light load.** A tick with under three writes gave no latency sample, so such a server looked healthy. `StoreLatencyWindow` now collects samples for up
to a minute, and a server without roots sends probes. On the virtual clock, a server with 250 ms added loses its roots within 15 s at five commits a second in the whole cluster.

**Left:** a server that was cut off from its peers only still returns with its full share.

## Loading a root ahead

"Preload the roots of a server's next share" (78ad74f5) predicts the next placement 0.8 s before each step. It loads the shards and the grown partitions that will move, and discards them, which leaves
their segments, request records and indexes in the caches.

`JobCycleModel` on the virtual clock, `packed`, 1,000 cycles/s on 8 shards, which is the peak's load on each. A fourth server joins after 125 s. The figures are the wait's p99 in the four worst of the next 13 seconds, in ms.

| Seed | Calm | Without | With |
|---|--:|---|---|
| 1 | 241 | 443, 268, 257, 225 | 443, 395, 327, 259 |
| 2 | 225 | 733, 314, 298, 295 | 438, 377, 317, 314 |
| 3 | 218 | 293, 263, 255, 238 | 357, 273, 255, 252 |

That is no gain, so the next commit removed it. The likely reason is that a busy shard flushes again before it moves, so its load needs as many round trips as before. It was not run on real servers,
where it might also compile the code of a load in advance. To remove the wait, the old owner would have to send its last version and its newest parts to the new one.

Two earlier measurements were invalid. The model's clients do not leave a killed server, and after a pause the backlog hid the steps.
