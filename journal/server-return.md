# A server's return

**Problem.** In six of six runs of `peak-failover.json`, the end of an isolation stalled calls for longer than its start: 3 to 6 s.

**Cause.** The returning server's log showed that it owned its full share 0.2 s after its first heartbeat, on one successful store write. So a third of all
roots moved at once, to cold caches. A loss moves the same roots to two servers. A restarted server never had the problem, because it rises in eighths.

| Option | Result |
|---|---|
| The peers tell a server that they have replaced it | Not built. It would also cover a server that keeps its store and loses only its peers, but needs a majority rule |
| Load a root before taking it | Not built. A copy that is read while the old owner still commits is stale by the next write |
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
