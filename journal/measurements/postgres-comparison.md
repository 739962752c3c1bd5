# The comparison with PostgreSQL

- Date: 2027-01-08
- Summary: The job cycle on PostgreSQL and on Wayline, with and without batches.

PostgreSQL was still gaining in its measured runs, it had no batching although its fastest job queues batch, and etcd kept three replicas
against our one copy. The driver now warms up to a plateau, `postgres-batched` runs up to 100 cycles in its two transactions, and etcd has one
member. etcd has not been run since, so its earlier figures are those of three members.

PostgreSQL 18.6 on 8 cores of an otherwise idle 32-core EPYC virtual machine, on a busy host; an fsync took 0.4 to 0.6 ms. The variants
alternated, and every round passed its checks. The first round's sweep chose the worker count for the others.

| Variant | Round | Three runs of 15 s, cycles/s | Best 5 s of the warm-up |
|---|--:|---|--:|
| `postgres`, 32 workers | 1 | 7,957, 7,375, 6,756 | 9,163 |
| | 2 | 10,159, 7,167, **10,515** | 10,424 |
| | 3 | 6,011, 5,806, 5,556 | 10,509 |
| `postgres-batched`, 16 workers | 1 | 15,106, 16,631, 17,453 | 43,774 |
| | 2 | 35,819, 34,768, 35,833 | 38,143 |
| | 3 | **50,088**, 44,844, 18,987 | 53,808 |

The best plain run took 0.556 ms of CPU a cycle, with a latency of 2.8 / 10.8 ms (p50 / p99). The best batched run took 0.128 ms, with 30 / 59 ms.
The warm-up raised the best plain figure by only 6%, from 9,926. Batching gives almost five times as much, and beats the 31,866 of 38c9446.

Both variants sometimes lose half of their rate while cores idle. Disk write-back or the host is a guess. Neither used more than 6.4 cores,
and only one batch size was tried, so these are lower bounds.

Wayline's side is this command; for `objects`, pass `--layout objects --server-cores 5`, and beside the batched variant `--enqueue-batch 100`.

```sh no-run
./wayline bench --workload workloads/peer.json --find-max --durable-store --shared-cores 8 \
  --layout packed --servers 1 --server-cores 8 --server-heap-mib 20000
```

## Batches on both sides, on three cores

The aims were 2.5 (`objects`) and 4.5 times (`packed`) plain PostgreSQL, and 1.25 times the batched variant. **All three were missed.**

Each system had 3 cores of the same 8-core virtual machine, in turn. Wayline had 24 shards and 500,000 keys, against PostgreSQL's 2M, and full trials of 20 s.
Runs on one machine differ by up to 40%.

| | PostgreSQL, six runs | 7ed5091 | d6e9c9c | Against PostgreSQL's best |
|---|---|---|---|---|
| `packed` | 2,433 to 3,361 | 10,905 (11,713) | 11,086 (9,208, with 5% of steal time) | 3.3 |
| `packed`, `--enqueue-batch 100 --task-batch 100` | 10,820 to 13,351 | 9,588 (9,222) | 11,863 and 14,369 (13,567) | 0.89 and 1.08 |
| `objects`, the highest probe that passed; no full trial passed within 7 minutes | 3,127 to 3,722 | 4,740 (5,620) | 6,300 (7,070) | At most 1.7 |

Figures in parentheses are from a second machine, which did not run PostgreSQL.

- With batches, a cycle fell from 3.1 commands and 19 KB of writes to 1.4 and 11 KB, because tasks reach their key's shard and [commits are paced](../decisions/batch-pacing.md).
  Without batches, `packed` shows no gain, and on one machine a loss. It makes 2.6 to 2.7 calls a cycle, where 7ed5091 makes 2.4.
- **The search was wrong at first.** One failed probe ended it: a9a3d14 got 9,102 in `packed`, 9,885 and 8,807 with batches, and 3,199 in `objects`.
  7ed5091 got 10,096, 8,865 and 3,202. A bound must now fail twice.
- In `objects`, the third trial stalled for seconds in all six searches, on both releases, and passed when it was repeated. The likely cause is [the simulator's collector](../decisions/load-generator.md#the-third-trial).
- **No batched `complete` was built.** A batch's completions already share a frame and a commit. Decoding, validating and answering them is about 15% of the server, and only a part of that would go.
- **The bottleneck.** A batched cycle takes 0.16 ms in the server and 0.05 ms in the store, and PostgreSQL's takes 0.17 to 0.21. The aim needs at most 0.18 in all, with the three cores fully used. No part of the profile dominates. In `objects`, the
  store alone takes 0.3 to 0.45 ms for its three requests, and 2.5 times PostgreSQL's rate allows 0.32 in all.

## Repeated after the cheaper calls

The same method on two faster machines, with builds of about 5f0ad16 and one search each. PostgreSQL's log was limited to fit the disks, and an fsync took 0.2 ms. **All three aims are still missed, and no ratio improved.**

| | Machine | PostgreSQL, three runs | Wayline | CPU a cycle, ms: PostgreSQL's best; server + store | Against PostgreSQL's best |
|---|--:|---|--:|---|--:|
| `packed` | 1 | 7,817 to 8,633 | 26,069 | 0.27; 0.076 + 0.024 | 3.0 |
| | 2 | 5,268 to 6,302 | 13,681 | 0.36; 0.142 + 0.038 | 2.2 |
| `packed`, batched | 1 | 44,427 to 44,770 | 37,188 | 0.062; 0.052 + 0.022 | 0.83 |
| | 2 | 21,043 to 25,873 | 25,230 | 0.109; 0.081 + 0.029 | 0.98 |
| `objects` | 1 | 7,817 to 8,633 | 10,055 | 0.27; 0.134 + 0.10 | 1.2 |
| | 2 | 5,268 to 6,302 | 6,795 in a probe; the search was stopped | 0.36; 0.251 + 0.16 | At most 1.1 |

- The machines' speed changed by up to a factor of two within an hour, and no earlier build ran beside this one. So the lower ratios neither show nor exclude a regression.
- Other work shared machine 1. Its generator had a heap of only 3 GB, and paused for up to half of the time in the `packed` trials that failed.
- **The bottleneck.** With batches, building commits takes 24% of the server, decoding calls and the frontend 13%, applying them 13%, flushing 10%, evacuation 6% and responses 6%. The store adds over a third, and computes an MD5 hash of 11 KB a cycle.
  Nothing here changed the commits.
