# `queue messages --group` omits a message that is delivered meanwhile

- Date: 2027-01-10
- Summary: Open. The command lists the messages in flight before the ready ones, so one that is delivered in between is in neither list.

A model found it as a tester, on a real server with two consumers: 8 to 12 of 90 messages were missing in four of five listings, and none without consumers.
Before the ready messages were requested last, which ended the duplicates, 6 to 8 were missing.

**Not built.** Listing the messages in flight again would need the IDs of all ready ones, to leave out duplicates, and a backlog's IDs do not fit in the command's heap. Listing the ready ones first would fill the default 100 rows with the least interesting messages.

**Test.** `MessageListerTest.listsAMessageThatIsDeliveredDuringTheListing` is an expected failure.
