# SIGTERM to every process of `work` killed the command and counted the attempt

- Date: 2027-01-09

**Found by** a model, as tester of the CLI. It sent the signals as systemd's default `KillMode` does; systemd itself was not run.

**Symptom.** A command that ignores SIGTERM got no grace period, and its task became a dead letter with `max_attempts=1`. A command that
SIGTERM ends counted as a failure too.

**Cause.** The signal ended the watchdog, so the CLI killed the command, and classified that as the command's failure. Status 143 was a
failure like any other.

**Fix.** The watchdog ignores SIGHUP, SIGINT and SIGTERM; it ends with its input. If it is killed anyway, the attempt is refunded. So is that of a command
which fails when `wayline` is being stopped. The two signals can be handled in either order, so `work` waits for its own: up to 1 s after status 129, 130 or 143,
and 100 ms after any other. The first fix refunded only those three statuses, so a command that handled the signal and exited with 1 still used its attempt.

**Cost.** A failed command is returned to the queue that much later. A real failure during a stop cannot be told from a handled signal, so it gets one more attempt.

**Tests.** `WorkCommandTest.completesACommandWhoseWatchdogGetsAStopSignal` and `refundsACommandWhoseWatchdogIsKilled`;
`CliJobsTest.refundsACommandThatEndsByTheSigtermOfItsWorker`.
