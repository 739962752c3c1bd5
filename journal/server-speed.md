# Server speed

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

What is left is flat: system calls 20 to 30%, protobuf building and encoding about 20%, collection 10%, and no other item above 3%.
At 18,000 cycles/s `packed` takes 0.47 ms a cycle. The next steps would be to encode an inline entry once and not in every commit (about
5%), clients that route to the owner (two thirds of the peer traffic), and a warm standby for failover. None of them was built.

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
- With 3,000 pollers on the same key as 3,000 waiters, the release misses the 10 ms linger, and hand-offs fall to 8 a second. One such
  `packed` run had 8 grants out of order. I did not find the cause; a waiter that is between two calls at its turn is skipped, which would explain it.
- Failover at the full peak takes 3.2 to 3.4 s after a kill, against 1.9 s at 40% of the peak. Detection is the same in both, so the
  difference is work: 1,000 new connections, 10,000 repeated long polls and a third of the roots to load, on two servers at once. It was not profiled.
- A hot lease on the durable simulator changes hands 90 times a second, at one write each. A single call took about 9 ms on the same disk, so the
  write is the limit there, and only a faster write would help.
- On `peer.json`, the margin over PostgreSQL is small: 10,800 cycles/s in `objects` against its best of 10,241, and about 20,000 in `packed`, outside the
  delivery limit. Eight cores at 80,000 cycles/s would allow 0.1 ms a cycle; `packed` takes 0.23 ms in the servers and 0.065 ms in the store.
- A later `packed` run of `peer.json` with a 50 s warm-up, on another machine and beside other work, finished only 12,000 to 16,700 of 18,000 cycles/s
  in its last 30 s. So about 20,000 is a best case while a backlog drains, not a sustained rate.
