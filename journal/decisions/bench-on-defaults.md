# A bench on defaults

- Date: 2027-01-08
- Summary: The bench uses one task queue and no tuning, and catches a reply that precedes its commit.

The bench chose partition and shard counts that no user would, gave each generator a task queue of its own, left the enqueue out of
every latency, and passed with a server that replied before its commit. All figures are single runs on a 32-core virtual machine with a
load average of 30 to 120 from other work, so no latency or highest rate here is usable.

## One task queue for several generators

The wait needs the enqueue's acknowledgement and the key's previous holder, which another process may know. Shared memory would
work on one machine only. Workers now send timestamped events to the key's generator, which applies them in order 200 ms later.
One generator takes the same path, at 2% of its CPU time. A task's ID is its seed, so any worker can run it.

A `complete` that also delivers the next task counts toward both tasks' waits. Counting it once would have halved the wait by definition.

## Catching a reply that precedes its commit

A scratch build sent each batch's replies directly after starting its CAS.

| Workload | Layout | Violations |
|---|---|---|
| `smoke-crash.json`, seeds 16, 17, 18 | `objects` | 725, 263, 899 |
| | `packed` | 1,848, 221, 803 |
| `smoke.json` | `objects`; `packed` | 4; 79 |

They include lost messages, reused tokens and tasks completed twice. I expected `smoke.json` to pass, as it had on an idle machine.
Contention probably moved roots between servers, so that a CAS was lost after its reply. The store drops its pending writes directly
after the signals, not after the exits, which may outlast a write.

## Faults and counters

| Need | Rejected | Chosen |
|---|---|---|
| Delay | `netem` needs privileges, and the kernel lacked it. A proxy changes the healthy path and hides refused connections | A handler that Netty's `ChannelInitializerExtension` adds to every channel, also in an older build |
| Segments | `/proc/net/snmp` includes the generator and the store. Polling `ss` misses short store connections | `TCP_INFO` from the same extension, each second and at a close |
| A quarter of the CPU | Control groups need privileges | SIGSTOP and SIGCONT, steered by the process's CPU time every 5 ms |
| HTTP | A second client would repeat request IDs, retries and failover | A channel under the Java library |

On 38c9446 at 200 cycles/s with `--secure`, the slow, delayed and flapping faults of 6 s disturbed calls for 6.2, 5.4 and 5.3 s.

## The generator's capacity

No server could yet serve the target rates, so these runs used a throwaway in-memory server. **None reached its offered rate**, and
on this machine the generator's limit could not be told from the contention.

| Offered | Set-up | Cycles/s | Generator cores | ms a cycle |
|---|---|--:|--:|--:|
| `peak.json`, 30,000 | One checker thread | 18,783 | 11.2 | 0.60 |
| | Eight checker shards, ZGC | 22,412 | 12.1 | 0.54 |
| | Eight checker shards, G1, load average 80 | 12,916 | 8.4 | 0.65 |
| `peer.json`, 80,000 | The same, load average 120 | 20,871 | 4.2 | 0.20 |

By extrapolation the targets need 16 to 20 cores. In the first run, clients blocked on the checker's locks 509 times in 15 s, for up to 1.25 s.
Events now go through queues, and the shards are checked in parallel; that change's own gain is not measured. In the second, event loops took
28% of the CPU, logical clients 23%, ZGC 20% and the checker 16%. ZGC was not adopted without a clean comparison. It deserves one: G1 paused
for 75 to 165 ms in the first run.

The drain used to wait 15 s for the last crashed workers' leases, on an idle cluster. They are now released 3 s after the window. With 15 s
leases, a small run's drain ends within 10 s. Every expiry inside the window is still a real one.
