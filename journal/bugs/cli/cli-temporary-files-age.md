# A cleaner of temporary files killed a healthy command

- Date: 2027-01-09

**Found by** a tester, a model, with `find -delete` in place of systemd-tmpfiles, whose default age is 10 days.

**Symptom and cause.** Nothing uses a job's `permit` file while renewals succeed, and its absence means that the watchdog has killed the command. So a long `lease run` exited with 81.

**Fix.** The CLI sets the access time of each of the job's files once it is two days old. That protects an early checkpoint too. The libraries keep no idle temporary files. A cleaner with a shorter age, such as the 3 s of the tester's script, or one that looks only at modification times, still deletes them. The job then fails, and commits nothing.

**Mistakes.** The first fix updated every file each second. A tester, a model, showed that `tar` then fails on the checkpoint, whose change time moves. The second updated only the CLI's own files each second, and another tester showed that a cleaner with a short age then deleted just the outputs: the task completed without them. The third skipped symbolic links, with the same effect on an output that is a link.

**Test.** `CliJobsTest.filesOfARunningJobDoNotAge` and `recentFilesKeepTheirChangeTimes`.
