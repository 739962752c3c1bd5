# A full server must be able to free itself

- Date: 2027-01-08
- Summary: A server whose memory for roots is full still accepts the calls that end work.

## Problem

The memory for roots had two thresholds. Above the budget, a server refused new work. Above twice the budget, it refused every call that leaves a
request record. That second threshold assumed that a server inherits at most one other server's roots, and it wedged the cluster in four ways:

| Case | Cause |
|---|---|
| 30,000 holders of 64,000 bytes each in `objects`; one of three servers stops; every renewal, release and revocation is refused | A key's root keeps its checkpoint inline until 192 KiB, and an inline row counts three times |
| The last survivor of three full servers refuses every ack | It has three budgets of deliveries |
| One consumer that never acknowledges locks out every key and queue | The budget had no shares |
| An idle server refuses new work for ever | Its empty roots exceed a small budget, and no client can free them |

The simulation had met the second and the fourth. Its audit restarted servers with more memory before it drained the queues.

## Options

| Option | Verdict |
|---|---|
| Raise the second threshold | Any factor fails for a larger cluster |
| Admit new work only up to 2/3 of the budget, as a reserve for two lost servers | Rejected by calculation: it costs a third of the capacity always, and still fails with four servers |
| Never refuse a call that ends or keeps work | Their records are then unbounded: 11,000 renewals/s fill half of a 256 MiB heap within the retention |
| Rate-limit those calls whenever twice the budget is in use | A survivor's renewals would be limited although its records expire as fast as they arrive |
| Rate-limit them only when records alone take 1.5 budgets (chosen) | Records expire, so this state ends by itself. Each priority has its own token bucket, so no flood of acks stops renewals |
| A fixed share for each queue | It wastes memory with one queue, and protects nobody with many |
| A tenant may have twice the free memory (chosen) | The dynamic threshold of shared switch buffers. One tenant gets 2/3, two get 4/5 together, and something always stays free |

A tenant is a queue, or the `owner` of plain leases. Their bytes are counted in a fixed table by hash, with one cell for each KiB of budget up to 131,071, so
the table needs no cleanup. The rows are charged where the table changes or loads them, which covers takeovers too.

A held key's checkpoint is flushed from 3/4 of the budget. Flushing always would add two writes and a read to every job with a checkpoint above 3 KiB.

When the budget is full of memory that is no lease or delivery, a tenant below 16 KiB is admitted through a token bucket. Leases and deliveries together never exceed the budget that way.

## Evidence

`FullServerTest` has five cases in both layouts, with a budget of 1 MiB. Nine of the ten failed before. The exception was the consumer that never acknowledges in `objects`.

The audit now drains with the memory that the run had. Of the planted bugs, `full-server-refuses-acks` was first caught at seed 739, and `idle-server-stays-full` at seed 39. With smaller budgets in a quarter of the seeds, both fail at seed 17.

On three real servers of 256 MiB, `wayline bench-capacity` got 35,858 leases in `objects`, and 69,000 deliveries of one queue in `packed`, before `OVERLOADED`. It then renewed through a failover and ended them. The share
costs a lone queue or owner a third of its earlier capacity.

## Unclaimed deliveries never expired

Seed 5144 (`objects`, a budget of 7,319 bytes) refused a dequeue of the final drain until its retries ended. A log of each refusal showed a constant 16,800 bytes
for the queue, just above the 16 KiB of a small tenant. They were 24 tasks in partitions 1, 5 and 7 that dequeues had taken but not claimed. Such a task stays a resident
row without a deadline, and only a dequeue of its own partition freed it. Every retry reached partition 3, which had the most messages, and which refused it because of those 24.

| Option | Verdict |
|---|---|
| Admit one batch in each partition with nothing in flight | Not built: memory would grow with the number of partitions |
| Redirect a refused dequeue to the partition with the unclaimed tasks | Not built: a queue without consumers would still lock out other tenants |
| Move unclaimed deliveries to the retry lane (chosen) | Needs no consumer and counts no attempt |

A partition's maintenance does so when the queue exceeds its share, no consumer waits there and no claim is open. A queue with `ordered_by_key` keeps them, because each task would leave a
resident lock. It has one active partition, so its own consumer frees them.

The change can alter the seed's earlier schedule, so its passing proves little. It also passes in a build that enables the change only once the drain is stuck.
`UnclaimedDeliveryTest` fails without the change.

## Limit

None of this bounds the roots that a server inherits. [inherited-roots.md](inherited-roots.md) adds that limit.
