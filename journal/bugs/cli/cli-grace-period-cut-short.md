# The children of a shell script got no grace period

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** After SIGTERM to `lease run KEY -- sh job.sh`, a child that needed 2 s to clean up was killed at once, with a grace period of 10 s.
`work` and `--task-timeout` use the same code.

**Cause.** The CLI waited only for the session's leader. The shell ended by the SIGTERM, and the rest was killed as after any exit.

**Fix.** After its SIGTERM, the CLI waits until the session has no live process, or the grace period ends. It renews the lease meanwhile.

**Cost.** A background process that ignores SIGTERM now delays the stop by the grace period.

**Test.** `GuardedCommandTest.givesTheGracePeriodToTheChildOfAShell`.
