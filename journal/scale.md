# Scale and long runs

[Performance](../docs/performance.md) has the current curve. The runs here are from builds before steps 12 to 16 of
[server speed](server-speed.md). They were too expensive to repeat.

## More servers

Each server, store process and generator had its own 8-core virtual machine, with tunnelled networking and heavy, uneven steal time.
These machines could not carry `peak.json`'s payloads at 8,000 cycles/s for three servers (wait p99 6.3 s), so the table uses checkpoints of 200 to 600 B, messages of
100 to 200 B and no preload.

| Layout | Servers | Offered cycles/s | Cycles/s | Wait p50 / p99, ms | CPU, ms a cycle | Follow-up backlog flat |
|---|--:|--:|--:|--:|--:|---|
| `packed` | 3 | 8,000 | 8,003 | 326 / 806 | 0.69 | yes |
| `packed` | 6 | 16,000 | 16,029 | 294 / 887 | 0.72 | no |
| `packed` | 12 | 32,000 | 32,012 | 378 / 1,237 | 0.83 | no |
| `packed` | 30 | 80,000 | 68,734 | 1,429 / 17,236 | 0.91 | no; 15,571 calls failed |
| `packed`, `hot-queue.json` | 30 | 32,000 | 31,979 | 307 / 1,592 | 1.36 | no |
| `objects` | 3 | 8,000 | 8,007 | 232 / 486 | 0.86 | yes |
| `objects` | 6 | 16,000 | 15,978 | 335 / 810 | 0.83 | no |

During the `hot-queue.json` run one server's machine was destroyed, and three were cut off for 8 s. No call failed and no lease was lost.
Ownership ignores how slow a server is, so the slowest machine limits a cluster.

That run also had 89 hot-lease grants out of order, one of them while calm; [hot leases](hot-lease.md) has the fixes.

Steps 12 to 16 and quieter machines together took the p99 from 806, 887 and 1,237 ms to about 515, 600 and 870 at 3, 6 and 12 servers.
CPU still rises by 28% from 3 to 12. Two likely causes, neither isolated: the share of forwarded commands grows from 67% to 92%, and each loop
spreads them over 11 connections instead of 2, so a system call carries fewer. One of the three 12-server runs fell behind by 1% of its
messages throughout, for an unknown reason.

## One hour

`--scale 0.5`, no preload, on separate machines, with a build from before the JVM tuning. The live checkpoints are about 9.0 GB (calculated from the workload).

| Layout | Wait p50 / p99, ms | Lowest heap in each 10 minutes, GB | Mean write in the second and last 10 minutes, KB | Stored after the run, GB |
|---|--:|---|--:|--:|
| `objects` | 212 / 544 | 0.4, 0.9, 1.1, 1.3, 1.6, 1.1 | 12.8, 13.2 | 12.1 |
| `packed` | 237 / 536 | 0.5, 1.7, 1.9, 1.8, 1.9, 1.8 | 120, 127 | 10.3 |

## Other runs of those builds

- On SeaweedFS 4.18, with everything on 8 cores and `peer.json` with fewer keys, `objects` reached 1,183 cycles/s within the limits. `packed` finished 7,457 of
  8,000 offered cycles/s after a cold start, with a wait p99 of 1,020 ms.
- One partition that was offered 80,000 single-message enqueues/s failed calls, and its delivery fell a minute behind.
