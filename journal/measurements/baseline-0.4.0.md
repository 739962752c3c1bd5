# The highest rate of 0.4.0, as a baseline

- Date: 2027-01-10
- Summary: With the new generator, 2999cb35 sustained 8,455 cycles/s in `packed` on three servers of 2 cores, and 3,769 as a third of the fleet on 1 core each; its searches in `objects` and all its overloads were cut off and are missing.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. The bench of 92dfa679 drove the servers of 2999cb35, and then those of 92dfa679, once for each row. Each had its own recorded cache.

```sh
# In the checkout whose servers are measured, after ./wayline record-cache.
export WAYLINE_SERVER_CACHE=off
export WAYLINE_SERVER_JVM_FLAGS="-XX:AOTCache=$(realpath .tools/distribution/cache/*-server.aot)"
$BENCH_CHECKOUT/wayline bench --workload workloads/peak.json --audit-fraction 0.02 \
  --server-distribution "$PWD" --find-max --layout $LAYOUT $FLAGS
```

| Row | Flags | `--expected-factor`: `packed`, `objects` | Machine | Stopped after |
|---|---|---|---|--:|
| Highest rate | `--server-cores 2` | 1.5, 1 | All of it | 540 s |
| Saturation | `--scale 0.33 --server-cores 1 --overload 2,3 --connections 10000 --secure --enqueue-batch 1000` | 1.2, 0.9 | Both layouts at the same time, on 16 cores each | 478 s |

**The time limits were too short, and stopped seven of the eight runs.** I had allowed for two full trials in a search; they took up to four. A stopped run's history was not checked to its end.
Only 92dfa679 in `objects` finished: no violation, failed call or lost lease.

## Results

| Row | Layout | Servers | Cycles/s within the limits | Wait p99, ms | CPU a cycle, ms | Failed full trials: offered rate (wait p99, s) |
|---|---|---|--:|--:|--:|---|
| Highest rate | `packed` | 2999cb35 | **8,455** | 467 | 0.63 | 12,000 (2.9), 11,320 (1.6), 10,070 (1.2) |
| | | 92dfa679 | Missing | | | 12,000 (25), 11,320 (15), 10,070 (4.3) |
| | `objects` | 2999cb35 | Missing | | | 6,740 (4.3), 6,360 (11), 5,660 (5.0) |
| | | 92dfa679 | **5,647** | 499 | 0.91 | 6,740 (1.1), 6,360 (1.2) |
| Saturation | `packed` | 2999cb35 | **3,769** | 714 | 0.75 | None |
| | | 92dfa679 | Missing | | | 3,760 (1.9), 3,550 (1.6) |
| | `objects` | 2999cb35 | Missing | | | 2,240 (4.2) |
| | | 92dfa679 | Missing | | | 2,240 (6.1), 2,120 (3.6), 1,880 (1.5) |

No trial was limited by a generator. In each run's last trial the paused fraction was at most 0.015, the delay p90 at most 1.2 ms, and steal time under 0.3%.
The host delayed the machine's processors for 474 s in all during 92dfa679's `packed` search for the highest rate, and for 281 s during 2999cb35's in `objects`, against 4 to 56 s in the other runs. So those two runs say little, and neither pair shows a difference between the commits.
In saturation, 92dfa679 failed two trials in `packed` at or below the rate that 2999cb35 passed, with 0.83 ms a cycle against 0.75. That is one pair on a quiet machine, and needs repeating.

**No overload was measured,** so `goodput_fraction` has no baseline. A functional run on a busy machine, with one server of one loop and `peak-small.json --scale 0.15`, kept 0.34 of its goodput at twice the rate and 0.43 at three times; one backlog outlasted 300 s and the other took 183 s.

## What the searches show

- The result is coarse. After failures the steps grow, so 2999cb35's limit in `packed` lies between 8,455 and 10,070.
- Probes of 8 s are optimistic: in both commits a probe passed at 12,000 cycles/s, and the full trial at 10,070 failed.
- Allow 12 minutes for a search, and 13 more for two overloads.
