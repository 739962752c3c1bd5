# The faults at full size, second by second

- Date: 2027-01-10
- Summary: The slow server and the failed calls were faults of the client; a failover still waits for reconnections, and a total crash for its enqueues.

## Method

Three servers of 4 cores at the peak, on a machine of 32 cores. The workloads were shortened: a warm-up of 24 s, a tenth of the keys preloaded, and fewer or shorter faults. So these are diagnoses, and not runs of those files.
Each figure is one run. A patch counted the unhealthy calls by operation, and each thread's CPU time came from `/proc`. No run had a violation or an interrupted job.

Three of the first six runs had 17 to 27% of steal time, and are left out. They included the only run of the fleet's failover in `objects`, which never caught up.

## Findings

| Fault | Seen | Cause | Change |
|---|---|---|---|
| Total crash | 6,423 failed calls in its second second | A poll that is sent with a completion was ended after 1 s, and failed if no server had it | It is retried after the completion. Then 0 in four runs of one crash |
| Total crash | Over 27 s | [The compilers](../decisions/cold-start-under-load.md) | 16.1 s in `packed` |
| Throttled server | 19.8 s, with the survivors at 3 of their 8 cores. After 4 s, only enqueues were unhealthy | It deferred enqueues for up to 12 s before it gave up its roots. They kept their slots in windows that its congestion had shrunk. That is inferred from the timeline | A client drops the delays and its window when that server sends it away. Then 3.9 s, of which 2.5 s were the detection. The wait p99 of those 40 s was 2.7 s |
| Distant server | Its weight fell after 6.7 s | Beside a returning peer, it seemed to have more load than the median | Only the peers of the highest weight count. Tested, not measured |
| End of a pause | The weight went to 0, and 0.2 s later to 8 | Without peers a server takes everything | An excluded server starts from 0 |
| Store outage, `objects` | Unhealthy for 11.6 s after its end, with 2.5 to 3.6 cores in the compilers | Code that had never met an outage | 8.0 s, which is the limit, with 1 to 1.9 cores. The new cache, the flags and a cheaper cycle were not separated |
| Fleet, `packed` | Kill 3.6 s, pause 7.1 s, isolation 4.2 s; wait p99 2.5 s; 2.7% steal time | See below | None |
| Split fleet, `objects` | 5.4 s; wait p99 3.8 s over 40 s; no failed call or lapsed lease | Two servers use 7 of their 8 cores | Earlier it had 2,040 failed calls, probably those polls |
| `overload.json`, `packed`, 75 of its 120 s | Delivery p99 10.9 s; worst 5 s 3,983 cycles/s; no failed call | | None |

The outage still failed 213 calls, and 582 leases lapsed and were resumed.
The throttled server probes again after 16 s, and relapses after 9 s more. No search with overloads was run, nor any fault over HTTP.

## The fleet's failover

A third of the completions are unhealthy for 2 to 3 s, and nearly all retried calls end in the third and fourth second. The survivors then use 7 to 8 of their 8 cores, of which the compilers take 0.4 to 1.4.
About 9 CPU seconds go beyond the cycles, or 0.9 ms for each of the 10,000 connections. That includes the takeover, and was not profiled at this size.
In a client's profile, three quarters of a handshake were the post-quantum key exchange, which stays. The pause had a second wave in its sixth second, which I did not explain.

## Tried without a gain

| Change | Result |
|---|---|
| No uncommon traps in the servers | A kill took 3.4 s either way, at 0.69 ms a cycle in place of 0.64 |
| No uncommon traps in the generators, which used 14 to 16 cores in a kill | Their compilers still took 7 cores, and the kill 3.6 s. Not kept |
| `TaskWindow` with a target of 500 or 300 ms | In the model of one saturated server in `objects`, the completion p99 stayed at 1.2 to 2.1 s |

## Python

A completion or an ack now leaves a silent server after four times its recent latency, but at least 1 s, and at most once a minute. Only its timeouts were tested.
An interim `100 Continue` would be a true ping, but needs a timer for each request and a negotiation through proxies, and was not built.

## Tests near their limits

`ResumptionTest.deliveriesExpireOnTimeWhenServersAreAdded` exceeded its 3,000 ms in 1 of 120 other random sequences, with 3,271. Roots still move at its deadline, and a move gives holders 3 s.
`DelayedBacklogTest.drainNeedsNoReadForEachMessage` had 1,245 to 2,993 of its 3,000 reads in eight. Neither was changed.

## Later runs

[The failover](../decisions/fleet-failover.md#a-second-pass) and [the total crash](../decisions/total-crash.md) have their own accounts, and the method.
`slow-server.json` in `packed` ran once with its three faults at full length, in 175 s. It had no failed call or lost lease.

| Fault | Weight 0 after, s | Recovery, s | Waits of over 1.5 s |
|---|--:|--:|--:|
| Throttled | 1.4 | 3.1 | 3,042, and 2,352 later, when it probed and relapsed |
| Distant | 1.2 | 3.2 | 2,268 |
| Flapping | 1.0 | 2.7 | 1,798 |

Those 9,460 waits are 0.6% of the whole file's cycles, so its p99 would be within 1.5 s. The earlier 2.7 s was the p99 of only the 40 s around one fault.
The same fault took 4.0 s before the latest changes to the weights, in one run.

A dead holder's key is still free 6 to 8 s late when writes take 900 ms. Each commit is a stall with a grace period of 2.5 s, and I found no shorter rule that protects a renewal as well.
