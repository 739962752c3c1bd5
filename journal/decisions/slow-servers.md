# Slow servers

- Date: 2027-01-08
- Summary: A slow server judges itself, gives up its roots and sends its clients away.

With one server of three at a quarter of its speed, the median wait rose from 182 to 1,204 ms for as long as the fault lasted. A cycle touches several roots, so nearly every cycle met it.

| Option | Result |
|---|---|
| Each peer judges the others | Not built. Verdicts near a threshold would differ, and differing views mean CAS conflicts |
| Move only the roots | Tried earlier, with no gain ([membership.md](membership.md)): the server's own clients still wait |
| Refuse the slow server's clients | Not built. A client with one endpoint would get no service instead of a slow one |
| **A server compares itself with its peers, announces its share, and advises its clients** | Chosen |

The wait p99 in ms for successive periods of 5 s, from the one in which the fault starts. Three servers, `packed`, 400 cycles/s, one run each. The
machine was overloaded two- to fivefold by other work, so only the trends count:

| Fault | Before the fault | During it |
|---|--:|---|
| A quarter of its CPU | 2,689 | 1,697, 974, 1,212, 1,093, 413 |
| 250 ms added to all that it sends | 715 | 1,055, 2,511, 1,510, 693, 482 |
| Stopped for 1 s in every 1.33 | 196 | 1,076, 668, 263, 263, 246 |
| The same, without the change | 2,107 | 4,616, 8,421, 7,741, 5,333, 4,456 |

No call failed and no lease was lost. The server with a CPU limit looked healthy once it was idle, and rose to 4/8 before it dropped again. Only load shows such a
limit, so the wait before the next attempt grows fourfold.

## A wrong guess

I assumed that a pause of 0.6 s is rare, and so a sign of one bad server. On a machine overloaded sixfold all three servers had them. Two gave
up their roots together, and the 0.8 s failure timeout caused five false failovers in 7 s. The wait p99 was 39 s, against 8 s for the old version beside it.

Now a stall counts only if it repeats, at most half of the servers give up, and a server that lags or has stalled doubles its failure timeout. Tests on the virtual
clock cover the first two rules. The runs above predate all three; a flapping server now gives up one period later. Its periods were then 1,220, 1,046, 285, 240 and 225 ms, from 286.
