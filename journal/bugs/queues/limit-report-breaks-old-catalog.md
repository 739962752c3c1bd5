# A new field in a limit's report made the catalog unloadable for 0.5.0

- Date: 2027-01-10
- Summary: Partitions report `earlier_in_flight_count` only from feature level 5.

A model found it as a tester, in a rolling upgrade from 0.5.0 on real processes. `ListQueues` got `UNAVAILABLE`, and the old servers logged "it has a field that this release does not know" in a loop. No release has it: the [fix for dropped limits](dropped-limit-frees-running-tasks.md) caused it.

**Cause.** The field was meant for reports only, and the new catalog clears it. But the catalog of 0.5.0 stores a copy of the report, with its unknown fields, and refuses that row at its next load. The simulation missed it, because its old servers run the new code.

**Fix.** A partition counts only deliveries that started at feature level 5.

**Cost.** Until the upgrade has ended, a dropped limit frees its units at once, as in 0.5.0.

**Test.** `LimitUpgradeTest.reportsHaveNoNewFieldBelowFeatureLevel5` reads the forwarded reports, and fails without the fix in both layouts.
