# Weights follow queueing delay

- Date: 2027-01-10
- Summary: A server's weight follows its queueing delay and its throughput; the rules on CPU percentages are gone.

## Problem

One server of four at half speed gave a wait p99 of 13.5 s. It could give up roots only to peers below 66% or 80% of their CPU time, but a server at 40% of its capacity
already uses 58 to 77%, because its batches shrink. A prototype that compared only admission delays gave 0.45 s. It oscillated unless it waited 60 s, and in one run it lowered healthy servers' weights too.

The same guard failed in the other direction. With busy peers no server counted as slow, so a throttled one rose from 0 to 5/8 while its calls waited 2.4 s.

## What the signals show

Three servers of 2 cores, `objects`, half the peak, on a busy machine; medians of a second:

| Server | Loop lag, ms | Admission delay, ms | Commands a tick | CPU, % |
|---|--:|--:|--:|--:|
| Healthy | 2 to 10 | 0 to 60 | 1,500 to 2,500 | 63 to 97 |
| Healthy and saturated | 10 to 21 | 90 to 470 | 1,300 to 3,300 | 97 to 100 |
| Limited to a quarter of its CPU time, at 8/8 | 23 to 65 | 160 to 1,070 | 160 to 210 | 23 |
| The same at 2/8 | 36 to 44 | 47 to 70 | 180 | 22 |

Delay alone cannot tell the second row from the third. Throughput can: a saturated server's throughput is its capacity. So delay decides whether a weight falls, and throughput how far.
A server that does more than its peers is busier and not slower, which is the load balancer's case.

## Options

| Option | Result |
|---|---|
| Admission delay of 150 ms, as in the prototype | In the CPU model a half-speed server kept 8/8 at a wait p99 of 0.6 to 1.1 s. Its delay was 35 to 90 ms of loop lag, and only 10 to 20 ms of admission |
| **The sum of both, from 50 ms, and four times the peers'** | Chosen. The same server fell to 5/8 in one step, and the wait p99 to 0.33 s. In `objects` it fell to 4/8, and the p99 from 2.0 to 0.5 s. No other weight changed |
| Drop to 0 below 3/8 of a peer's throughput | A half-speed server went from 8/8 to 4/8 and then to 0, because its backlog outlasted the first step |
| **Drop to 0 below a third of its own share** | Chosen |
| Rise until the delay is 50 ms above twice the peers' | A throttled server was saturated again 4 s after its first step, which cost as much as the fault's start. The margin is now 20 ms |

The load balancer estimated each server's capacity as its load divided by its CPU percentage, which has the same error. It now uses the weights.

A server that was paused for 0.8 to 2 s took all its roots back from the peers that had just loaded them, and lost them again at its next pause. It now returns in steps, like one that was paused for longer.

## On real servers

`slow-server.json` in `packed`, on a quiet machine, shortened to 185 s; one run, before the smaller margin and the return in steps. The recoveries took 3.0, 2.7 and 3.5 s, with no failed call or lost lease,
and no healthy server's weight fell. The wait p99 was 1.89 s, against a limit of 1.5 s. The throttled server's relapse was one of its four disturbances, and the flapping server's second takeover part of another.
The run was not repeated with those two changes.

## Limits

A slower machine still probes: one step after 40 s, then after 2 minutes, and then every 5. Half or more of the servers being slow counts as a general overload.
Heartbeats still carry the CPU percentage, for servers of 0.4.0.
