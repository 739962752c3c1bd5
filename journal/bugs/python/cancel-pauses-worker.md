# A cancel paused a healthy worker

- Date: 2027-01-10
- Summary: A cancelled task does not count toward the pause after failures.

A model found it as a tester. After `group.cancel()`, each handler's `GroupClosedError` counted as a sign of a broken machine, so half of 16 loops paused for up to 32 s. Neither that error nor any failure of a cancelled task counts now, as in `wayline work`.

**Test.** `test_cancelled_tasks_do_not_pause_the_worker` failed before.
