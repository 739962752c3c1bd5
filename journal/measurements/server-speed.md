# Server speed

- Date: 2027-01-08
- Summary: The first roofline, and each bottleneck of the job cycle as it moved.

Unless stated, the runs are `peak.json` without a preload, `packed`, on three servers of 4 cores, from a cold JVM. They are single
runs on a shared virtual machine, so only large differences mean anything. Where two changes were measured together, that is said.

## The roofline, before any measurement

| Limit | Calculation | Result |
|---|---|---|
| Wait, tasks | The claim and the completion each need a write; a shared root adds half a write of queueing to each | about 160 ms (`objects`), 190 ms (`packed`) once the acquire overlaps the enqueue |
| Store requests | 56,000 writes/s, at 2.3 writes a cycle | 24,000 cycles/s in `objects`; no limit in `packed` |
| System calls | 4 client calls and 3 store requests a cycle, at about 15 and 45 µs of kernel time | 0.06 ms (`packed`), 0.2 ms (`objects`) |
| Bytes | 9 KB of SHA-256, and 45 KB of copies and CRC32C a cycle | 0.03 ms |
| Budget | 12 cores at 24,000 cycles/s | 0.5 ms |

## The bottleneck, as it moved

| Step | What the profile or the timeline showed | Change | Result |
|---|---|---|---|
| 1 | The compiler took 10 to 37% of the CPU 40 s after the start; pauses up to 258 ms, 7.5 s in all; 12% in page faults | Tried ParallelGC | Pauses of 127 to 182 ms; worse |
| 2 | | Tried ZGC | Wait 231 / 466 ms in the end, but 25 s to get there, and a backlog for a minute |
| 3 | | G1 with a 600 MB young generation, tenuring threshold 1, 16 MB regions, less inlining and a pre-touched heap (together) | 224 / 452 ms, reached in 10 s; pauses at most 57 ms, 1.5 s in all |
| 4 | | The same without pre-touching | Back to 7.6 s of pauses. First touches are very slow on this kind of machine, so pre-touching is most of step 3 |
| 5 | Netty's timer heap and its cancellations: about 5% | `TimerBuckets` | They left the profile |
| 6 | `send` 12%, `epoll` 4%, eventfd writes 2%: mostly waking sleeping loops | `ModeratedIoHandler` | `send` 6.5%, `epoll` 1%; 7.8 to 6.2 cores. It may cost latency: the next two runs had a p50 of 275 ms, under other load, and a quiet one later 224 |
| 7 | `objects`, steps: waits of 2.7 s with nothing saturated. A wall-clock profile showed the simulator's loops parked on its lock half of the time | Four simulator processes, and one lock acquisition fewer | 613 / 904 ms |
| 8 | Plain rendezvous hashing can put 7 of 12 task partitions on one server | Bounded loads (`Placement`) | Not measured alone. A bound of 1.05 times the mean moved over 50 of 120 roots when one of six servers left, so the bound is the mean plus one |
| 9 | `peer.json`: 4% in counting a backlog for a hint; 19 KB written for 2.3 KB of payload | Count at most 1,000; flush at 192 KB, not 768 KB | Not measured alone |
| 10 | A restarted server stalled its third of the load for 5 s (wait p99 7 s, at 40% of the peak) | It takes its roots in eight steps | Rolling restart at the full peak: p99 1.3 s, no failed call. Not the same run, so not a clean comparison |
| 11 | Servers from the launcher paused for 1.4 s under their first load: G1 had shrunk the idle heap to 160 MB, and pre-touched it again inside a pause | `MaxHeapFreeRatio=100` | |
| 12 | Failover at the full peak: no repeated call finished in the first 2 s, because 1,000 clients made handshakes and kept reconnecting to the lost server | [Standby connections](../decisions/client-failover.md), and a root load that changes to a newer version while its parts arrive (together) | Kill / freeze / isolation: 3.0 / 3.3 / 3.8 s to 0.9 / 3.2 / 2.6 s |
| 13 | At 16,000 cycles/s, pauses stopped each server for 10% of the time. A cycle allocates 220 KB, so 640 MB filled in 0.5 s, and every open call and lease was copied twice | A 1,700 MB young generation; then G1's own choice | Pauses 4.5%, then 3% of the time. Wait 481 / 1,081 ms to 324 / 731 with 1,700 MB (430 / 1,063 in a profiled run of G1's choice). A pause grew from 56 to 67 and 75 ms, and to 120 ms in `objects` with G1's choice. Chosen: a third of the heap |
| 14 | The worst seconds of a rolling restart came 6 to 10 s after each start, when all clients had returned to uncompiled code | Clients return over 20 s | With step 13: wait p99 1,225 to 1,074 ms |
| 15 | A load needs about 15 recent objects, each missing from 20% of the reads, and waits for the slowest | The first three repetitions of a stale read have the minimum backoff | Not measured alone; 110 ms for a part that is missed three times (calculated) |
| 16 | A rate search got slower with time. A 5-minute run with the preload at 16,000 cycles/s had 48 full collections of about 0.7 s, with only 1.5 GB live: the payload cache promoted 170 MB/s, and step 13 had shrunk the old generation. All my 20 s runs had missed it | The cache copies into reused 1 KiB pages | Promotion about 10 MB/s, no full collection in 4 minutes; wait 488 / 1,879 ms to 309 / 739 |

What is left is flat: system calls 20 to 30%, protobuf building and encoding about 20%, collection 5%, and no other item above 3%.

## Tried without gain, or estimated and not built

The first two ran at the same time as their control, on neighbouring cores, because other load moves CPU time by 25% between runs.

| Option | Result |
|---|---|
| The JVM's default inlining limits | 0.505 against 0.513 ms a cycle |
| ParallelGC, for its cheaper barriers | 0.551 against 0.557 ms |
| Tenuring threshold 0 (run after its control) | Pauses 4.2% against 4.5% of the time; wait 356 / 838 against 324 / 731 ms |
| A thread-local SHA-256 (5b58a62) | About 1% of the profile; removed, because `core` may not depend on threads |
| Peer frames through arrays, not direct buffers | 5.6% to 5.7% of the profile; kept, since it allocates one copy less |
| Turning off gRPC's bandwidth pings | Not built: the profile shows that they have already backed off |
| Clients that route to the owner | Not built: one server with no peers takes 0.51 to 0.56 ms a cycle, against 0.60 for three |
| Encoding an inline entry once; cold entries as bytes | Not built: 2 to 4% of the profile each |
| A flush with every commit | Not built: 2.5 instead of 3.1 bytes written for each byte of payload, or 3% of the CPU, for more requests |
| A warm standby for each root | Not built: after step 12, detection is most of a failover |

## Wrong guesses

- **Whole-object reads.** A preloaded peak run had waits of 1.5 s with every process half idle. I blamed the read-ahead of whole
  objects after a cache miss and removed it (76a128d). Nothing changed; `vmstat` then showed 45 to 53% steal time. The timeline had
  already said so: the servers read only 53 MB/s. It is restored (c305b25): after a cold start on SeaweedFS, `packed` finishes 3,104 cycles/s without it and 7,457 with it. Check steal time first.
- **`nice` would protect a benchmark** from other work on the machine. With autogroup scheduling it does nothing, and two runs were wasted.
- **Separate machines would be quieter.** Their steal time was 1 to 170% of their busy time, and one slow machine holds the workers
  and consumers of all the others, because they are closed loops. Ownership ignores how slow a server is, which is a real weakness.

## Known costs

- `packed` writes about four times its payload bytes at peak, because inline data is rewritten until it is flushed. The store charges
  for requests, so this costs bandwidth and CPU, not money. It filled a 22 GB SeaweedFS disk in six minutes, since SeaweedFS keeps
  overwritten versions until it vacuums.
- A consumer that dequeues and acknowledges in a loop just misses a commit each time, so its round takes four writes, not three.
- Eight cores at eight times PostgreSQL's rate would allow 0.1 ms a cycle on `peer.json`. The store alone takes 0.05 to 0.1 ms.
- With three servers and the default cache, most checkpoints of `peer.json` are read from the store. One server with a cache that holds them
  went from 17,800 to 25,300 cycles/s.
- On 12 separate machines with the full payloads, one server kept leaving and rejoining the view, and the run collapsed. The cause is
  unknown. [Membership](../decisions/membership.md) has a mitigation that did not help.
