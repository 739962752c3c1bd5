# A limit that became a concurrency limit missed the deliveries in flight

- Date: 2027-01-10

A model, as tester, had five deliveries in flight under a rate, changed that limit to `max_concurrent` 5, and got five more from another queue.

**Cause.** The catalog forgets a partition that holds no tokens of a rate, so nothing asked it for a new report.

**Fix.** A limit changes its kind only while no queue names it. A queue that then gets it reports its deliveries, as after any new limit.
Remembering every partition with a delivery in flight would cost each rate a row and a report for each such partition, for a change that nobody needs.

**Test.** `SharedLimitTest.limitChangesItsKindOnlyOnceNoQueueNamesIt`.

**That fix was incomplete.** A second tester dropped the limit, changed it and named it again within one of the partition's ticks of 50 ms, on a store without latency. The partition's usage looked unchanged,
so it sent no report, and 9 of 20 trials exceeded the limit. A partition now also reports after each change of its queue. The test fails without that on the `instant` profile.
