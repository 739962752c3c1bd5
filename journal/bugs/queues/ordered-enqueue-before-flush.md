# Bulk enqueues to an ordered queue exceeded the memory budget

- Date: 2027-01-09

A model found this by running `KeySequencerTest.concurrentBulkEnqueuesStayWithinTheMemoryBudget` with other seeds. In the packed layout, 4 of 8 seeds reached 21.6 MB with a budget of 16 MiB.

**Cause.** [`ArrivalLimit`](ordered-bulk-enqueue.md) stopped counting a task once it was sequenced and confirmed. Its two rows, about 1 KB, stay in memory until a flush ends. The next 10,000 tasks could be admitted before that.

**Fix.** An enqueue also waits while its root's unflushed paged rows exceed an eighth of the budget (at least 1 MiB). A waiting enqueue starts the flush, since no commit may follow.

**Cost.** A large enqueue can wait for one flush. In the packed layout the rows of the shard's other queues count too.

**Tests.** `KeySequencerTest.stalledFlushRefusesFurtherTasks` fails without the fix. The unchanged first test passes with seeds 1 to 16 in both layouts, at no more than 10.9 MB.
