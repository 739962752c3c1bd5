# A truncated object was never reported as damaged

- Date: 2027-01-09

A model, as tester, truncated a message's object to 0 bytes. Every `ListMessages` of the queue then took 9 s and got `UNAVAILABLE`, so the message could not be found and deleted.

**Cause.** S3 answers a range that starts after the end of an object with 416. The adapter took that for a transient failure. The simulation's adapter did the same.

**Fix.** Both return it as a read of no bytes, which fails verification like any other short read: three of them mean `DATA_CORRUPTED`. Only immutable objects are read by range, so no stale version can cause it.

**Test.** `ResponseMappingTest.rangeAfterTheEndOfAnObjectHasNoBytes` and `DamagedObjectTest.truncatedItemIsListedWithItsError`; both failed before the fix.
