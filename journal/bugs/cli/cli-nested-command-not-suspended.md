# The command of a nested `lease run` ran beside the outer key's next holder

- Date: 2027-01-09

**Found by** a model, as a tester's lead. Its test reproduces it on real processes.

**Symptom and cause.** In `lease run a -- wayline lease run b -- job`, the job has a session of its own. When lease `a` lapsed, its watchdog stopped only the inner CLI.
The job ran until the deadline of `b`, which can be an hour later.

**Fix.** An inner guard limits its deadline to the outer guard's, which it reads from a file in `WAYLINE_GUARD_DIRECTORY`. It does so only inside the outer command's session, because a daemon inherits the variable too.
The outer guard writes that file only once an inner one has asked, so other jobs write nothing more to the disk.

**Cost.** A nested command starts up to 0.1 s later. The inner `--resume-timeout` also applies to a suspension of the outer lease.

**Limit.** `env -i`, `sudo` or a PID namespace between the two commands breaks the link. The job is then a [process that leaves the session](cli-process-escapes-guards.md).

**Tests.** `CliJobsTest.nestedCommandIsStoppedBeforeTheNextHolderOfTheOuterKeyRuns` and `nestedCommandRunsPastTheTtlOfTheOuterLease`.
