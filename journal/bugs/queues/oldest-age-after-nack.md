# `oldest_age_ms` omitted a message that was retried after a newer one

- Date: 2027-01-09

A model found this as a tester: with a new message nacked before one of 10 s, `oldest_age_ms` was about 30 ms.

**Cause.** The statistic took each lane's first row. But retries are sorted by their nacks, delayed retries by their due times, a blocked retry goes last in its key's lane,
dead letters are sorted by ID, and a moved run goes behind newer ones.

**Fix.** `OldestRowFinder` scans those ranges, and keeps a lower bound for each page, so a later search reads only the new rows and the oldest page. The fresh lane is scanned only up to the last run that arrived more than 1 s old.
0.3.0 keeps the field for that intact, but does not advance it.

**Rejected.** Sorting retries by age lets one failing message starve the other retries. A stored minimum stays too old for as long as its lane is not empty.

**Cost.** `GetQueue` and a scrape read a page of each such lane that has messages, and all of it once after a load. `GetQueue` waits at most 2 s for that, and the metric shows the result one scrape later.

**Tests.** `QueueStatisticsTest.oldestAgeIncludes*`.
