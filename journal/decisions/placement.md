# Placement

- Date: 2027-01-08
- Summary: A table of slots balances roots over servers and loops with the fewest moves.

Rendezvous hashing moves only a lost server's roots, but spreads 64 shards unevenly. Capping each server's count made it even, and made every
overflow displace later shards. Each moved shard is a cold load on a server that has just lost a peer.

| Option | Result |
|---|---|
| Balance over a roster that keeps lost servers, then reassign only theirs | Not built. It needs an agreed roster, and only postpones the reshuffle until the roster changes |
| A table in the bucket | Not built. A failover would wait for a CAS and for fresh reads |
| **A table in the heartbeats, and a deterministic repair** | Chosen |

Every server balances the newest table over the owners that it sees, with the fewest moves, so a failover needs no exchange. A second later the first owner
publishes the result. Balancing is idempotent, so that moves nothing. The table is lost with the last server, when every cache is cold anyway.

Shards read within 5 s of one kill, on the virtual clock, with 16 for each server:

| Servers | 3 | 12 | 30 |
|---|--:|--:|--:|
| Capped rendezvous hashing | 21 | 36 | 112 |
| Slot table | 16 | 16 | 16 |

Keys and partitions map to 512 slots, which also removed two caches that grew with the queues.

## Which slot moves

A queue's partitions take consecutive slots, so short runs must be even too. I expected that taking the slot farthest from the receiver's others
would do. It ignores the gaps that it leaves in the donor's. The most partitions on one server, over all 512 starting slots, in a model in which the servers joined one by one:

| Rule | 12 partitions, 3 servers | 32 partitions, 8 servers |
|---|---|---|
| Farthest from the receiver's slots | 6 in 97% of the runs | 6 to 16 |
| The donor's density less the receiver's, by inverse distance | 4 or 5 | 4 to 6 |

## Loops

Each server first chose its loops alone. Donating slots leaves them uneven, so some roots must change loops, which discards their
state in memory. Other servers settle a moved root's tasks in flight, and could not see that move. The table therefore has the loops too.

## Measured load

Equal counts of slots are not equal loads, because partitions fall on slots by hash. On the virtual clock, the busiest loop had 1.1 times the mean load with two `packed` servers, 1.2 with twelve,
and 1.3 with three in `objects`. It saturates first, and collects the waiting clients.

Heartbeats now carry each slot's commands a second, and the first owner swaps slots between loops (`LoadBalancer`). A swap keeps every count, so the repair above accepts the result, and nothing needs a feature level.

| `objects`, the peak, `--slowdown 1.5`, seconds 15 to 20, one seed | Busiest loop | Wait p50 / p99, ms |
|---|--:|---|
| By count | 100% | 136 / 2,741, rising |
| With swaps | 93% | 67 / 267 |

Three versions failed:

- **Balancing the commands themselves.** A slow machine finishes fewer, so it looked idle and got the busy slots: 963 cycles/s against 1,074 without swaps. A loop's capacity is now its server's commands for each percent of CPU time.
- **Swapping above 55% of CPU time.** Compilation alone reaches that, so twelve real servers swapped at a quarter of their capacity. Swaps now need calls that wait for CPU time, and a cluster that has some to spare.
- **Swapping from a CPU delay of 5 ms on any server.** Six cold servers swapped every 4.6 s although their loops were even. The network took a fifth of their CPU time, so the cluster never looked saturated.
  The threshold is now 20 ms, on at most half of the servers. The model above then has a wait p99 of 242 ms.
