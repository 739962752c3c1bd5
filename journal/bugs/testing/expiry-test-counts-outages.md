# `ExpiryAcrossOwnersTest` counted outages against a lease's deadline

- Date: 2027-01-09

`whileEachOwnerLastsLessThanAGracePeriod` failed with 82,083 ms against 80,000. It kills a server every 500 ms, and a start now takes over 1 s, so 7 of its 21 kills left no server ready. No lease may expire in such a time.

The test now waits for a ready peer before each kill. Its bound, seed and assertions are unchanged. A model that did not write the change confirmed that kills stay under 3 s apart, and that the test still fails without the limit in `MoveHorizon`.
