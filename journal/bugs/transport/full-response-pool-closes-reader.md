# A full response pool closed the stream of a client that was reading

- Date: 2027-01-10

A model found this as a tester, with 5,000 listings of key policies of 200 KB on one stream. The connection closed within a second, and most calls got no response.

**Cause.** Large responses of urgent operations could fill the whole pool. The refusals that followed exceeded it, and a pool above its capacity closes each connection that has a backlog.

**Fix.** Those responses fill at most 90% of the pool.

**Cost.** Large urgent responses are refused slightly earlier.

**Test.** `MemoryTest.largeUrgentResponsesLeaveMemoryForRefusals` fails without the fix.
