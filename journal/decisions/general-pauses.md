# Servers that pause in turn

- Date: 2027-01-10
- Summary: While several servers pause in turn, the failure timeout is 5 s and no weight falls, because the failovers kept an overloaded cluster collapsed.

## Problem

Twelve overloaded servers fell from 75,000 cycles/s to a few thousand within 25 s, and to about 100 later. They had not recovered 40 s after the enqueues had ended ([run 3](../measurements/ten-times-the-peak.md)).

1. A store machine lost 60% of its CPU time to its host. Writes took 400 ms for most servers and 1 s for two, which gave up their roots.
2. The new owners loaded roots with large backlogs. Their young generation had a fixed size, so collections ran out of room, and full ones took up to 1.4 s.
3. Peers replaced each paused server. It then started again at weight 0, and moved roots in eight steps.
4. Each server's view changed about three times a second. The cluster made up to 570,000 forwards a second in place of 30,000, and read up to 1.5 GB/s of roots. That filled the next heap.

Each rule is right for one bad server. The guards against a general overload read the admission delay and the loop lag, which I infer were low often enough: the calls waited in loads and forwards.

## Options

| Option | Result |
|---|---|
| A young generation that shrinks | Done separately, in `server.options` |
| Ignore the store's latency while most servers see over 250 ms | Chosen. It removes step 1 of this run, but not the cycle |
| A longer failure timeout for all | Not built. It would slow every real failover |
| **Count the peers that answered again after 0.8 to 5 s** | Chosen (`PauseHistory`). A quarter of them, at least two and at most eight, within 30 s make the pauses general |

Peers that answer again within a second of each other count once, so that a healed link is no evidence. One flapping server counts once too, and is still replaced.

## Results

On the virtual clock, 12 servers at 1,200 cycles/s; one seed. The servers pause in turn for 1.25 to 2.5 s. The model has no collector, so it shows only steps 3 and 4.

| A pause every | | Cycles/s | Wait p99 of each 6 s, s | Forwards, store reads a cycle |
|---|---|---|---|---|
| 5 s, at half the CPU cost | Before | 1,200 | 1.3 to 2.3 | 4.0, 0.85 |
| | After | 1,200 | 1.5 to 2.3 | 3.5, 0.60 |
| 1 s | Before | The model's heap of 3 GB was full about 10 s after the first pause | | |
| | After | 1,150 to 1,390 | 3.8 to 5.3 | 3.3, 0.37 |

On real machines, the next overloaded run kept 74,000 cycles/s and had no full collection. It had all three changes and no slow store, so it does not show what this one gains.

## Cost

A server that really goes silent during such a period is replaced after 5 s in place of 0.8 to 1.6 s, and a slower machine keeps its weight. A refused connection still counts at once.
