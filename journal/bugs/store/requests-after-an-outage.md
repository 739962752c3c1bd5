# Needless store requests after an outage

- Date: 2027-01-10

`OutageScenarioTest` failed in CI, in `packed`: 15 to 20 s after a store outage, the servers made more than its limit of 258 requests a second. It had passed four local runs.
A timeline of each second showed that the test was within 5% of its limits in both layouts, for three reasons. Its limits and workload are unchanged.

| Cause | Fix | Requests a second, before | After |
|---|---|---|---|
| A log opened at two commits in flight, where it saves writes. But each entry also takes a read of the rollback marker, which a busy root's CAS does not | It opens at four, and closes below three | 250 to 270, in three runs | 200 and 255, in two runs |
| An unneeded log closed only if no entry was in flight at the end of a second. With a contended key, or clients with a period of 1 s, one always was | It starts no further entry, and closes after the last | 200 and 255 | 200 to 208, in two runs |
| During an outage each server queued 16 read checks, of two or three reads each, which all left at its end (`objects`, worst window; limit 322) | At most four while reads fail | 293 to 317 in four runs, and one of 328 | 287 to 291, in three runs |

**The first fix has a price.** At this load, 100 lease cycles a second on six loops, CAS makes 185 writes a second where the log made 125, and writes cost most of the dollars. That is 0.4.0's bill.
The fleet keeps about ten commits in flight on each loop, by calculation, so its logs stay open.

Two limits on the read checks failed. With two while reads fail, a store whose every request takes 2 s answered in 7,025 ms, against 6,855. A limit that began at a read's error changed nothing (298 to 310), probably because the reads wait in the scheduler and get no error.

**Tests.** `CommitLogTest.unneededLogClosesAlthoughAnEntryIsAlwaysInFlight` had 31 entries in 3 s without the second fix. `RollbackMarkerCostTest.outageQueuesFewReadsOfTheMarkers` had 97 reads without the third, and 52 with it.
