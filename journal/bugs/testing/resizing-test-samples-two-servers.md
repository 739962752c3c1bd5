# `ClusterResizingTest` took its two samples from different servers

- Date: 2027-01-10
- Summary: The test asserts the sample that ended its wait, and the count again once the moves have ended.

A model saw it fail with 128 slots in place of 64, after a change of the commit log gave it another schedule.

**Cause.** It waited until a random server reported the count, and at once asked another random server. That one had not heard of the last halving, which was still ending: 368 of 384 moves had finished a few seconds earlier.

**Fix.** The wait and its limit are the same. The second sample now follows the moves, so the count must also stay.

**Not explained.** In one of four other schedules, without that change of the log, the slowest task took 3,803 ms against the test's bound of 3,000. So the test still depends on its schedule.
