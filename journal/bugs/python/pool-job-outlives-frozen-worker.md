# A pool's job runs beside the next holder of a frozen or killed worker

- Date: 2027-01-10
- Summary: Open. The backup process does not find a pool's worker or a spawned `Process`.

A model found it as a tester; 0.5.0 has it too. With `isolation="thread"`, the job wrote 30 rows in 3 s while another client held the key.

**Cause, from reading.** The backup process finds work by the call's marker in `/proc/PID/environ` or in a mapping. `MarkedJob` only sets a variable, which `/proc` does not show.

**No fix was tried.** `MarkedJob` could map the marker during its job. But the worker uses the same marker, so it would then kill the processes of a shared pool, and with them the jobs of other tasks.

**Test.** The case `pool_job_outlives_frozen_worker.py` is an expected failure.
