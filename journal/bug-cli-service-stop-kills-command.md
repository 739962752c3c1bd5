# SIGTERM to every process of `work` killed the command and counted the attempt

**Found by** a model, as tester of the CLI. It sent the signals as systemd's default `KillMode` does; systemd itself was not run.

**Symptom.** A command that ignores SIGTERM got no grace period, and its task became a dead letter with `max_attempts=1`. A command that
SIGTERM ends counted as a failure too.

**Cause.** The signal ended the watchdog, so the CLI killed the command, and classified that as the command's failure. Status 143 was a
failure like any other.

**Fix.** The watchdog ignores SIGHUP, SIGINT and SIGTERM; it ends with its input. If it is killed anyway, the attempt is refunded. So is that of a command
which ends with 129, 130 or 143 when `wayline` is being stopped. The two signals can be handled in either order, so `work` waits up to 1 s for its own.
A command that handles the signal and exits with another status has failed: that cannot be told from a real failure in the grace period.

**Cost.** A command that ends with one of those statuses for another reason is returned to the queue 1 s later.

**Tests.** `WorkCommandTest.completesACommandWhoseWatchdogGetsAStopSignal` and `refundsACommandWhoseWatchdogIsKilled`;
`CliJobsTest.refundsACommandThatEndsByTheSigtermOfItsWorker`.
