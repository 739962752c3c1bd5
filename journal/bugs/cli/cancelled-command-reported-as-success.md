# `work` reported status 0 for a command that a cancel had stopped

- Date: 2027-01-10
- Summary: Such a command is reported with status 143.

A model found it as a tester. `work` printed nothing, or `"exit_status":0` with `--json`, because it prints only a status other than 0. The command now has the status of SIGTERM. It is still no failure of `work`, whose own status does not change.

**Test.** `RunOperationsTest.workStopsTheCommandOfACancelledGroup` now checks the message, and failed before.
