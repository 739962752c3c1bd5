# A cleaner of temporary files killed a healthy command

**Found by** a tester, a model, with `find -delete` in place of systemd-tmpfiles, whose default age is 10 days.

**Symptom and cause.** Nothing uses a job's `permit` file while renewals succeed, and its absence means that the watchdog has killed the command. So a long `lease run` exited with 81.

**Fix.** The CLI sets the access time of its own files every second, and that of the job's other files once it is two days old. That protects an early checkpoint too. The libraries keep no idle temporary files. A cleaner that looks only at modification times still deletes them.

**Mistake.** The first fix updated every file each second. A tester, a model, showed that `tar` then fails on the checkpoint, whose change time moves.

**Test.** `CliJobsTest.filesOfARunningJobDoNotAge` and `recentStateFileKeepsItsChangeTime`.
