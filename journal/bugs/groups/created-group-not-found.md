# An enqueue after `CreateGroup` got `NOT_FOUND`

- Date: 2027-01-09

**Found by** a tester, a model, on real processes with 100 ms between the servers.

**Cause.** Another producer had named the group just before its creation. The later enqueue shared that open join, and its earlier answer.

**Fix.** A call that shared an earlier join, and got no tally from it, asks once more. That costs a round trip in this case alone.

**Search.** The followers of a queue's lookup already repeat it when it finds nothing.

**Test.** `SharedGroupJoinTest`.
