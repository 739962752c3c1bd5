# A schedule that matches every minute could not be backfilled

- Date: 2027-01-10

A model found this as a tester. The backfill of one date of `* * * * *` got `TOO_LARGE`, with the advice to take fewer dates.

**Cause.** The limit of 1,000 occurrences is below the 1,440 minutes of the smallest range.

**Fix.** The limit applies only to ranges of several dates.

**Cost.** One backfill can add about 6 MB in place of 4 MB.

**Test.** `CallReservationTest.backfillTakesEveryMinuteOfOneDate` fails without the fix.
