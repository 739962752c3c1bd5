# A dequeue was empty for 5 s after a failed read

A model found this with the simulation's check of empty dequeues, in seeds 248 and 1104 of commit 13f80577.

The store did not return a run's object, so one dequeue got `UNAVAILABLE`. `Lanes.postponeUnreadable` then hid the run for 5 s, which lets other messages pass.
Meanwhile the partition answered dequeues as empty, although the store had recovered.

The bug is open. `EmptyDequeueTest.waitsForMessagesThatWereUnavailableForAnEarlierDequeue` is expected to fail.
