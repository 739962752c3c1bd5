# A new cron expression drops the occurrences that were due

- Date: 2027-01-10

A model that compiled the open bugs found this in the manual, which described it as a rule. After an outage, a deployment that changed a schedule's expression or zone dropped every missed occurrence.

**Fix.** Such a put waits until the stored times have no due occurrence, for up to 5 s, and then gets `UNAVAILABLE` with the reason. The check and the change use one reading of the clock. Nothing new is stored, so it needs no feature level.

**Rejected.** Enqueuing the missed occurrences in the put's own commit has no bound. Storing the old expression beside the new one needs a level, and a list of them after a second change.

**Cost.** A schedule catches up at 16 occurrences a second, so after a day's outage a schedule of every minute refuses a new expression for 90 s.

**Test.** `ScheduleTest.newExpressionKeepsTheOccurrencesThatAreDue` fails without the fix, in both layouts.
