# The comparison with PostgreSQL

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
