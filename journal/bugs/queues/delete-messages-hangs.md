# `DeleteMessages` never finished beside a message whose delay had ended

- Date: 2027-01-09

A model found this as a tester, with a fuzzer that compared queues with a model of them. In a queue of two messages, one of them past its delay, the deletion of the other
ended with `OUTCOME_UNKNOWN` on every attempt, and the partition ran a scan step every millisecond.

The delayed lane has a ready part and a delayed part, which meet at the present time. `MessageFinder` computed that boundary again in each step, and its steps are 1 ms apart.
So the ready part had always grown by an empty millisecond, and the scan never reached a later range.

A scan now reads the clock once. It also ends at the partition's last sequence number at its start, because its observer sees the later rows. The fix costs nothing.

`PartitionListing` had the same loop for `state=ready`. It has no pause between its steps and ends a page after 300 ms, so no run showed a hang there. It now reads the clock once for each page.

`MessageListingTest.deletionScansPastAMessageWhoseDelayHasEnded` fails without the fix, in both layouts.
