# A listing of one key's tasks got OVERLOADED on an idle server

- Date: 2027-01-10

A model found this as a tester, with 128 tasks in 64 partitions. 39 of 40 attempts failed.

**Cause.** A page reads as many partitions at once as it needs to be full. Each reserved 2 MiB to search for the key, so one call exceeded the listing pool.

**Fix.** Only the page's first read gets the whole 2 MiB. The others divide an eighth of the pool. Reading only 8 partitions at a time was rejected: it needs more steps, and 8 reads still take half of the smallest pool.

**Cost.** On a small heap, a search through large partitions can take more pages.

**Test.** `CallReservationTest.loneListingOfAKeyFitsWithManySmallPartitions` fails without the fix.
