# Moves of shards in a cluster near its capacity

- Date: 2027-01-10
- Summary: A move costs about 100 MB of reads, so the rules that reacted to one second of delay saturated the cluster that they should relieve. Swaps and decreases now need longer evidence, and a weight returns early if the peers need it.

## Problem

Twelve servers on [separate machines](../measurements/twenty-times-the-peak.md) had just reached 66,000 cycles/s with a wait p99 of 0.7 s, until one of them lost some CPU time to its host. Then:

1. The load balancer saw a delay of over 20 ms, and swapped slots among eleven of the twelve, up to 16 of the 128 shards. Their new owners read 1.7 GB in 3 s.
2. That saturated more servers, so it swapped again every 4.6 s. The servers read 300 to 500 MB/s from then on, against under 1 MB/s before.
3. Four servers fell to half their weight, and stayed there for up to 80 s with 1.2 to 1.7 of their 4 cores idle.

The wait p99 stayed above 5 s. On the virtual clock, a shard that was 90 s old cost its new owner 19 MB in the first second: 7 MB of segments and request records, 4 MB of its log, 6 MB of whole objects that were read ahead for single checkpoints, and 1.5 MB for its root.
The read-ahead goes on until the cache has the whole shard.

## Options

Two clusters of 12 servers ran side by side, six times, with the rules behind switches and without the ahead-of-time cache. The rate rose every 25 s. Goodput is the lower of the cycles and a fifth of the acknowledged messages.
**The hosts' steal time changed between the runs, and one set of rules gave 31,600 and 59,800 on the same machines.** So only large differences count.

| Rules, each row with those above it | Run, cluster | Wait p99 at 60,000 / 66,000 / 72,000 / 80,000, s | Goodput at 80,000 | Reads then, MB/s | Mean weight |
|---|---|---|--:|--:|--:|
| As before | 1, A | 0.9 / 1.3 / 1.3 / 5.8 | 59,800 | 228 | 89% |
| | 2, B | 7.0 / 7.6 / 7.9 / 12.5 | 50,800 | 167 | 74% |
| | 5, A | 1.5 / 3.5 / 6.4 / 17.3 | 31,600 | 236 | 71% |
| **Swaps only for a server that was saturated for two thirds of 4.6 s** | 1, B | 6.4 / 4.9 / 6.9 / 14.1 | 44,000 | 100 | 71% |
| | 3, A | 1.0 / 1.0 / 1.9 / 7.3 | 44,100 | 149 | 78% |
| | 5, B | 1.0 / 1.3 / 5.3 / 6.7 | 64,200 | 146 | 84% |
| **An eighth returns every 2 s while the peers are saturated,** and read-ahead is limited | 2, A | 1.2 / 1.2 / 3.3 / 4.1 | 59,000 | 120 | 87% |
| | 3, B | 3.1 / 2.2 / 3.2 / 12.1 | 48,100 | 170 | 86% |
| **No decrease before 3 s** | 4, A | 4.9 / 2.1 / 1.1 / 2.1 | 76,600 | 19 | 90% |
| | 4, B | 2.2 / 0.8 / 1.5 / 2.5 | 76,000 | 24 | 99% |
| The same without the limit on read-ahead **(kept)** | 6, A | 2.7 / 1.4 / 4.9 / 6.6 | 69,900 | 115 | 88% |
| | 6, B | 0.7 / 0.7 / 4.0 / 5.0 | 75,100 | 109 | 97% |

By themselves, the fewer swaps cut the reads by a third, and the early return (with the limit on read-ahead) raised the mean weight from 78% to 87%. Neither shows in the goodput. The four runs without the decrease after 0.8 s have the four highest goodputs.

## The rule for a slower machine

[That rule](growing-clusters.md#a-slower-machine) had three parts and no control. At 44,000 cycles/s, three machines in turn lost half of each core for 22 s, in one run with each rule:

| | The first decrease, s | Highest wait p99 of a second, s | Of the next 20 s, those above 2 s |
|---|---|---|---|
| The older rule | 0, 4, 4 | 4.8, 5.4, 5.0 | 15, 10, 17 |
| All three parts | 2, 2, 3 | 4.0, 3.4, 4.2 | 6, 5, 8 |

The first fault of each run met the end of the warm-up, and the older rule's first server was already saturated. So acting after 0.8 s does shorten a real fault. But a host's steal time makes a healthy server look like that for a second, several times in each run near capacity,
and the throughput of that second then took five eighths from it. That part is removed. The other two stay: with the older rule, two servers that were cut off blocked every decrease, and two saturated ones kept the wait p99 at 3 s for 25 s.

## Two false faults

| Seen | Cause | Change |
|---|---|---|
| In two runs, five servers gave up all roots for a store latency of 417 to 679 ms, against their peers' 135 to 206 | A store machine had steal time. A log has one prefix, so that slowed a third of the servers, and not the median one | A server compares itself with the peers' upper quartile, which is their median in clusters of up to four |
| One did for a round trip of 96 ms against 20 | A margin of 50 ms | 100 ms |

Unit tests have these figures. The first fault still occurred twice in the later runs that I examined, both in an overload, at 528 against 190 ms and 829 against 141.

## Not kept

- **A limit on read-ahead:** 2 MB/s of whole objects for each loop, and 64 KiB for a lookup in place of 512. At 48,000 cycles/s, half of the servers had it when two others were cut off. A completion's mean wait for loads was 27 to 72 ms in both halves.
  Near capacity, runs 4 and 6 favour it, but they were not simultaneous. It also changes the reads of a cold start, on which [a slower store depends](../measurements/server-speed.md), and the fleet's cost, and I measured neither. **It is the next thing to try.**
- **A second optimizing compiler thread,** on half of the servers of a cold start. Compilation ended about 7 s sooner, but their calls waited no less meanwhile.
- **A heap of 9,600 MiB,** on half of the servers at 56,000 cycles/s, cut the pauses from 19 to 11 ms a second. The launcher keeps its limit of 4,900 MiB.

`CpuOverloadTest` failed in one of its 20 seeds on a build with only the first two changes: a dead holder's lease expired after 73 s, against a bound of 60. It passes on the next build, which other changes had also reached. I did not find the cause.
