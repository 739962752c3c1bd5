# `queue messages --group` listed a message twice

- Date: 2027-01-10
- Summary: The command drops a message that an earlier state's listing had, and lists the ready messages last.

A model found it as a tester, on real servers: a message whose delay ended during the command appeared as `delayed` and as `ready`.

**Cause.** With `--group` or `--key`, `MessageLister` requests five states at once, and the server evaluates them at different times. In the opposite order, the message was in neither listing.

**Fix.** It remembers the IDs of the first four states, and requests `ready` only after their last page. A message that a consumer or an expiry changes meanwhile can still be missed, as the API says of every listing.

**Cost.** One more request in series, and memory for the IDs of the listed messages that are not ready.

**Tests.** `MessageListerTest.listsAMessageWhoseDelayEndsOnce` was an expected failure, and `.listsAMessageWhoseDelayEndsDuringTheListingOfDelayedMessages` is new. The tester's script had no duplicate and no omission in 12 listings of 90 messages.
