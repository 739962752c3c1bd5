# Unavailable objects stopped the evacuation of all others

- Date: 2027-01-09

A model suspected this from reading, and another reproduced it in a unit test: with a quarter of its objects unavailable, a root kept 1,062 KB where 335 KB were needed.

**Cause.** An evacuation selects the sparsest objects, and ends at a failed read. Only a damaged object was left out afterwards, so the next one selected the same unavailable objects again.

**Fix.** An object that could not be read is left out for 5 minutes. Continuing with an evacuation's other sources was tried first, and changed nothing, because the unavailable ones filled the selection.

**Cost.** After a store outage, some space is reclaimed up to 5 minutes later.

**Test.** `RootContentTest.unavailableObjectsDoNotStopTheEvacuationOfOthers`.
