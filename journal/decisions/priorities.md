# Priorities and attributes

- Date: 2027-01-08
- Summary: How priorities and attributes are stored and scheduled, at no cost to queues that do not use them.

## Problem

An urgent task had to wait behind a night's backlog, and a trace context had to be put in the body. Both features must cost nothing in a queue that does not use them.

## Storage

| For | Option | Verdict |
|---|---|---|
| Attributes | A field of the row | Each extension and retry would rewrite up to 16 KiB in the root, and messages with different ones could share no run |
| | **A prefix of the payload** | Chosen. Its length is in the unused high bits of the key's length, so other messages keep their bytes, and a batch keeps its one row |
| Priority | A hidden queue for each | A long poll on three queues, and three times the partitions |
| | A lane for new messages only | Workers retry with a delay, so every retry and every scheduled backfill would lose its priority |
| | **All five lanes for each priority, created on first use** | Chosen. The marker follows the lane's kind in the row key, so the scan that spreads a backlog needed no change |

`RunsTest` shows that the stored bytes of a plain message are unchanged. I did not measure the CPU time of the added checks.

## Within a partition

Aging by time would invert the order under any old backlog, which is when priority matters. Instead a waiting priority earns a credit for each message that overtakes it, and gets one
message for 16 credits (`normal`) or 32 (`low`). With all three waiting that is 91%, 5.7% and 3%, for any batch size. The credits are stored, because a slow consumer's partition is unloaded between dequeues.

The tasks that wait for one held key keep the order of their enqueues. A fixed head start in sequence numbers means nothing in a busy partition if it is small, and hours of starvation if it is large.
Three lanes for each key would be right, and were not built.

## Between partitions

I expected the existing rotation of busy consumers to be roughly enough. It was not: it sends them to the longest backlog.

All figures are from `PriorityTest` on the virtual clock, one run each. First, 32 partitions with low backlogs, of which one gets high messages. The figure is the high share of the next deliveries in `objects`;
`packed` is within one point. The design's limit is 94%.

| Consumers | Only lanes | With transfers | Also from unused home partitions |
|---|--:|--:|--:|
| 1, at 2 s a message | 2% | 92% | 92% |
| The same without `partition` | 2% | 35% | 87% |
| 8, at 2 s | 1% | 92% | 92% |
| 8, at 0.1 s | 0% | 91% | 91% |
| The same without `partition` | 18% | 93% | 93% |

Each partition reports the highest priority that its own consumers will not serve soon. On each tick the coordinator gives lower partitions a transfer that expires by itself.
A dequeue without `partition` always starts at its home partition, which the coordinator took for unused while the consumer worked elsewhere; hence the last column.

Second, 200 high tasks over 8,000 low ones in 64 shards, and 8 workers that use `next`. The figure is the number of low tasks that are delivered before the last high one.

| Change | 50 ms a task | 2 s a task |
|---|--:|--:|
| The rules above | 2,040 | 28 |
| Prefetched and woken tasks count toward their partition's priority | 137 | 26 |
| And the high partitions form a ring of transfers | 50 | 2 |

The first row passed every earlier test. A prefetched high task had left its lane, so its partition looked low, sent its worker away, and got none back. The ring saves a worker the wait for a tick
after each shard's three tasks. A single partition has 33 and 9.
