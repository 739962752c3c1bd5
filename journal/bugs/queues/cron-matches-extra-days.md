# Two cron expressions match extra days

- Date: 2027-01-10

Testers (models) found that `0 9 1-7 * */7` fires 124 times a year, where Unix cron gives 12, and that the weekday `SUN-SUN` fires daily.

**Causes.** Unix cron takes a day field that starts with a star for unrestricted, and then needs both fields to match. The cron library takes either. And `SUN-` was rewritten to `0-`, while the library reads the other `SUN` as 7.

**Fix.** A put of the first kind is refused as ambiguous, because stored schedules must keep their meaning, and one text must not have two. `SUN-SUN` and `0-SUN` mean Sunday.

**Tests.** `ScheduleTest.refusesAStarredStepBesideAnotherDayField` and a row of `OccurrencesTest` fail without the fix. The tester's script passes in both layouts.
