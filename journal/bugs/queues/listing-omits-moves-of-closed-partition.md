# A listing omitted the messages that had left a closed partition

- Date: 2027-01-09

A model found this as a tester, with no fault. A queue grew and shrank between two pages, and the listing lacked 200 of 310 ready messages.

**Cause.** Moved messages are listed in a second round, which ran only if a partition reported moves. Their source had closed before the listing reached it.

**Fix.** The second round also runs if the span is below that of the first page. That round is the only cost.

**Test.** `MessageListingTest.listingHasTheMessagesThatLeftAPartitionWhichClosedBetweenTwoPages`.
