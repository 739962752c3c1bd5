# The repeat of a refused backfill created a queue

- Date: 2027-01-10

A model found this as a tester. A backfill got `NOT_FOUND`, and the schedule was created afterwards. The repeat got its recorded refusal, but created the schedule's queue.

**Cause.** The queue's lookup preceded the search for the request's record.

**Fix.** A request with a record skips the lookup. It costs nothing.

**Test.** `CallReservationTest.repeatOfARefusedBackfillCreatesNoQueue` fails without the fix.
