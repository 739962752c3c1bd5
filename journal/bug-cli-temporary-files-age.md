# A cleaner of temporary files killed a healthy command

**Found by** a tester, a model, with `find -delete` in place of systemd-tmpfiles, whose default age is 10 days.

**Symptom and cause.** Nothing uses a job's `permit` file while renewals succeed, and its absence means that the watchdog has killed the command. So a long `lease run` exited with 81.

**Fix.** The CLI sets the access time of each file in the job's directory every second, which also sets its change time. That protects an early checkpoint too. The libraries keep no idle temporary files. A cleaner that looks only at modification times still deletes them.

**Test.** `CliJobsTest.filesOfARunningJobDoNotAge`.
